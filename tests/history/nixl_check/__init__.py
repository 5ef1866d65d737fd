"""The history of transfers again, with clients that know only NIXL's calls."""
