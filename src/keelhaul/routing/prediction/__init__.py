"""Predicts a step's length, its speed, its chance of being right and how much that matters."""
