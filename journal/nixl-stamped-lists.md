# Stamps on NIXL's serialized lists

**Problem.** An abandoned request's descriptors [read the next buffer at their address](bugs/nixl-old-metadata-reads-next-buffer.md), once newer metadata has been added. Where the owner serializes the list, Stile makes the bytes, and can say which registration they meant.

| Where the stamp goes | Why not, or why |
|---|---|
| A new tag, and a trailer | Earlier agents refuse the list |
| Added descriptors of no bytes | Earlier agents count them, and the two sides then differ in length |
| **The upper bits of each device number** | Chosen. Every release ignores those numbers. An earlier agent shows them to a program that looks |

| What it says | Why not, or why |
|---|---|
| The metadata's edition | Any unrelated registration would make the list stale |
| The key of the registration that the reader would pick | A view's list must work while either it or its pool is registered |
| **Hashes of the outermost key and of an exact view's, 20 bits each** | Chosen. Any registration that covers the bytes may match, since a pool may have been registered around them since |
| **And 15 bits of the owner's name** | An agent may serialize a list of another's addresses, and ranks often have the same addresses. Only the named owner's stamp is checked |

**Cost.** A program that sends a list once, registers its pool again and sends only metadata now gets `nixlNotFoundError`, and must send the list again. Serializing copies the list once more.
