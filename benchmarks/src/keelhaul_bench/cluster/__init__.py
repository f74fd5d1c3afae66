"""What a real cluster costs and how fast it answers, measured from outside."""
