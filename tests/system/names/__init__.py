"""Paying to SERVICE@BIC."""
