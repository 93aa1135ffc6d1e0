"""Real connections: mutual TLS over TCP, on an event loop.

`loop`      waits for sockets, timers and other threads
`endpoint`  one socket that never blocks
`secure`    the same with TLS
`network`   all dialling and listening
"""
