"""Who is who: the consortium's certificate authority, and mutual TLS."""
