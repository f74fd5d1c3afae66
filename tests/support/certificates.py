"""Throwaway certificates for loopback."""

import subprocess

LOOPBACK = "IP:127.0.0.1,DNS:localhost"


def self_signed(folder, name="node", names=LOOPBACK):
    """Returns the certificate's path and the key's. It can also serve as an authority."""
    # Python 3.13 and later refuse an authority whose certificate does not state this use.
    return _certificate(folder, name, names, "-addext", "keyUsage=digitalSignature,keyCertSign")


def signed_by(authority, folder, name="node", names=LOOPBACK):
    certificate, key = authority
    leaf = ["-addext", "basicConstraints=CA:FALSE"]
    return _certificate(folder, name, names, "-CA", certificate, "-CAkey", key, *leaf)


def _certificate(folder, name, names, *options):
    certificate, key = folder / f"{name}.pem", folder / f"{name}.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1"
    details = ["-subj", f"/CN={name}", "-addext", f"subjectAltName={names}", *options]
    outputs = ["-keyout", key, "-out", certificate]
    subprocess.run([*command.split(), *details, *outputs], check=True, capture_output=True)
    return certificate, key
