"""SCION's formats, decoded and verified without any of the product's code."""
