//! What every daemon shows its operator: metrics, health and logs.
