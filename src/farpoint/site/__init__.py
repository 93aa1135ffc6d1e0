"""What runs in a hospital: the door, the executors, the release gate and the store."""
