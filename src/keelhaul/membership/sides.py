"""Which nodes a runner works for, when machines that a restore gave up have a majority too."""

from collections.abc import Collection, Mapping

from keelhaul.membership.address_book import AddressBook


def sides(books: Mapping[str, AddressBook]) -> list[AddressBook]:
    """Given each node's book, those in whose epoch a majority of the members are."""
    epochs = {name: book.epoch for name, book in books.items()}
    return [
        book
        for book in books.values()
        if 2 * sum(epochs.get(name) == book.epoch for name in book.peers) > len(book.peers)
    ]


def strays(
    books: Mapping[str, AddressBook], in_reach: Collection[str], listed: Collection[str]
) -> set[str]:
    """The nodes to ignore, given each one's last word and the names in the runner's file.

    Epochs are drawn at random, so the higher is not the later unless it descends from the other.
    """
    if not (found := sides(books)):
        return set()
    ancestors = {epoch for book in found for epoch in (0, *book.epochs) if epoch != book.epoch}
    latest = {book.epoch for book in found} - ancestors
    of_file = {book.epoch for book in found if book.peers.keys() == set(listed)}
    reached = {book.epoch for book in sides({name: books[name] for name in in_reach})}
    for chosen in latest, latest & of_file, latest & reached:
        if len(chosen) == 1:
            return {name for name, book in books.items() if book.epoch not in chosen}
    return set(books)
