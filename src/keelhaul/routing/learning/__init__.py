"""What outputs teach about lengths, quality and speed."""
