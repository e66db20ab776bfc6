# Goodput under overload

The SDK sent a busy validator far more than it had shown room for, and refusing that took its cores.
