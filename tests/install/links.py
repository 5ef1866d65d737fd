"""links.py [--anchors] PATH...: fails if a document there links to a file that is not.

With --anchors, it also fails for a link to a heading that is not.
"""

import re
import sys
from functools import cache
from pathlib import Path


@cache
def anchors_of(document: Path) -> set[str]:
    text = document.read_text()
    headings = re.findall(r"^#+ (.*)", text, re.M) + re.findall(r'<a id="(.*?)"', text)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def leads_somewhere(document: Path, link: str) -> bool:
    file, _, anchor = link.partition("#")
    target = document.parent / file if file else document
    if not target.exists():
        return False
    has_heading = "--anchors" in sys.argv and anchor and target.suffix == ".md"
    return not has_heading or anchor in anchors_of(target)


paths = [Path(argument) for argument in sys.argv[1:] if argument != "--anchors"]
documents = sorted(
    document for path in paths for document in (path.rglob("*.md") if path.is_dir() else [path])
)
dead = [
    f"{document}: {link}"
    for document in documents
    for link in re.findall(r"\]\(([^)#:\s]*(?:#[^)]*)?)\)", document.read_text())
    if not leads_somewhere(document, link)
]
sys.exit("\n".join(dead) or not documents)
