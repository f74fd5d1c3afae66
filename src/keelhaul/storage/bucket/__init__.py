"""Ended jobs in an S3 bucket: how an upload is written, read, erased from and removed."""
