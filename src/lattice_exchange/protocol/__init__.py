"""Wire types, error codes and signatures."""
