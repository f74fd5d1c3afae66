"""Breaking a cluster that runs on this machine, without root."""
