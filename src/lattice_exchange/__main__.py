"""`python -m lattice_exchange` is the `lattice` command."""

from lattice_exchange.cli.main import main

if __name__ == "__main__":
    main()
