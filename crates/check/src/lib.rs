//! Judges a history against the promises, sharing no logic with the product.
