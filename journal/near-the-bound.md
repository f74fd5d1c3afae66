# How near the router is to the bound, on agents' traffic

The measurements are being added.
