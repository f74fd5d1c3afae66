"""A process's copy never goes back, and is current only on a node's word."""

import math

from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.records import Document, Entry
from keelhaul.settings.copy import Copy, News, known

OLD, NEW = (Document("settings", revision, 10 + revision, b"") for revision in (1, 2))


def hear(copy, document, asked_at, age_s, now=None):
    held = copy.documents
    news = News.of({document.name: document}, known(held), age_s)
    copy.take(news, held, asked_at, asked_at if now is None else now)


def test_the_lease_counts_from_the_question_less_the_age_of_the_answer():
    hear(copy := Copy(), OLD, asked_at=100, age_s=1, now=103)
    assert copy.is_current(103.4) and not copy.is_current(104)


def test_a_node_that_cannot_tell_gives_the_last_known_settings_but_no_lease():
    hear(copy := Copy(), OLD, 100, math.inf)
    assert copy.documents == {"settings": OLD} and not copy.is_current(100)


def test_a_node_that_is_a_little_behind_takes_nothing_back():
    hear(copy := Copy(), NEW, 100, 0.3)
    hear(copy, OLD, 100.1, 0.2)
    hear(copy, OLD, 101, math.inf)
    assert copy.documents == {"settings": NEW}


def test_a_revision_that_the_cluster_has_lost_is_given_up():
    hear(copy := Copy(), NEW, 100, 0)
    hear(copy, OLD, 200, 0)
    assert copy.documents == {"settings": OLD}


def test_a_known_document_is_not_sent_again():
    assert News.of({"settings": NEW}, {"settings": NEW.nonce}, 0).documents == {"settings": None}


def test_the_first_proposal_of_a_revision_wins_and_stays_in_checkpoints():
    ledger, rival = Ledger(), Document("settings", 2, 99, b"rival")
    for index, document in enumerate([NEW, OLD, NEW, rival, OLD], 1):
        ledger.apply(index, Entry(1, 0.0, document))
    assert Ledger(ledger.image(0)).documents == {"settings": NEW}
