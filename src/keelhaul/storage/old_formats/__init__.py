"""The archive of disk formats 1 to 3, and its conversion: a catalog that points into files."""
