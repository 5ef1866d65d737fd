"""First contacts with a dozen peers that are late, while lanes are cut and peers stop."""
