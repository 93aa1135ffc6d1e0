# Commands acted on a new, empty site

**How it showed.** `store/stop_switch_through_a_linked_config_stops_nothing` and `store/steward_commands_act_on_a_site_that_is_not_there`.
After an upgrade, the `stop-releases` of release 0.1 also reported success, and wrote a file that the site ignored.

**Cause.** Relative paths started from the link or the copy, and every command made the folders that it missed.

**Fix.** A link to the settings is followed. A command is refused unless `state` exists and some folder holds a site. A folder now has
the name of release 0.1's lock on its grants, so its commands fail.

**Tests.** `test_a_copy_of_the_settings_makes_no_site`, `test_a_link_to_the_settings_reaches_the_site` and
`test_the_first_releases_commands_cannot_lock_their_grants`, in `tests/steward/test_folders.py`.
