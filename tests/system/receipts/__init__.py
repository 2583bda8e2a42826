"""Both members sign what became of a payment, and a third party checks that."""
