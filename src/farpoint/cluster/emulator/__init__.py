"""The link emulator: TCP proxies that delay, cap and cut, outside the sites and the clients.

A link is a listening port for one dialler and one site, which is how the emulator knows where a
connection comes from. Each process carries the links into some of the sites.
"""
