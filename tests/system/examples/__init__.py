"""The payers and receivers in examples/."""
