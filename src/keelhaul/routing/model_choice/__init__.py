"""Which model a step gets, and when it gets another attempt or a second opinion."""
