"""Three gateways share one log, and a lost machine loses no payment."""
