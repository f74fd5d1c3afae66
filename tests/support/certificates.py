"""Throwaway certificates for loopback, made as the operations guide makes them."""

import subprocess


def self_signed(folder, name="node", names="IP:127.0.0.1,DNS:localhost"):
    """Returns the certificate's path and the key's."""
    certificate, key = folder / f"{name}.pem", folder / f"{name}.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    details = ["-subj", f"/CN={name}", "-addext", f"subjectAltName={names}"]
    outputs = ["-keyout", key, "-out", certificate]
    subprocess.run([*command.split(), *details, *outputs], check=True, capture_output=True)
    return certificate, key
