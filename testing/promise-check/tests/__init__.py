"""Tests of the verification on doctored histories."""
