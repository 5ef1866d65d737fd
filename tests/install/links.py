"""links.py DIRECTORY: fails if a document there links to a file that is not."""

import re
import sys
from pathlib import Path

documents = sorted(Path(sys.argv[1]).rglob("*.md"))
dead = [
    f"{document}: {link}"
    for document in documents
    for link in re.findall(r"\]\(([^)#:\s]+)[)#]", document.read_text())
    if not (document.parent / link).exists()
]
sys.exit("\n".join(dead) or not documents)
