# A price for a standing queue

The measurements are being added.
