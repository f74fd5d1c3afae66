"""What any busy event loop needs: short turns, few wake-ups and listening sockets."""
