# Payload by reference
