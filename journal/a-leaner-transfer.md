# A leaner transfer
