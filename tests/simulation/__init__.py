"""The production cores on a simulated network, disks and clocks. See docs/architecture.md."""
