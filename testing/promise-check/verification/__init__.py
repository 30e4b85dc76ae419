"""Checks of a recorded history. Nothing here contacts a cluster."""
