"""Ways to average over a thin link, compared by the time that they take to reach an accuracy."""
