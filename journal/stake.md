# Stake, and scattered bands
