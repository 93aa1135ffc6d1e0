"""What runs in a researcher's process: sessions, pointers, the device and plans."""
