"""An open-loop load generator that uses the public HTTP API and grades every job."""
