"""Judges outputs by their scores, their agreement and their labels, and learns from them."""
