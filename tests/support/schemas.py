"""The schema check, in the test's own process."""

import json

from keelhaul.backends import schemas


def first_breach(value, schema, **options):
    return schemas.first_breach(value, json.dumps(schema), **options)
