"""Clients that drive a cluster and record what they send and receive."""
