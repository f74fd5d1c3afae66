"""The words that simulated jobs are written from."""

INSTRUCTIONS = {
    "plan": (
        "Outline the approach in a few numbered points.",
        "List what is known, what is asked and the steps between them.",
    ),
    "solve": (
        "Work the problem through, showing each step.",
        "Write the full answer, following any plan above.",
    ),
    "check": (
        "Look for mistakes in the work above.",
        "Verify each claim above and name any that fails.",
    ),
    "revise": (
        "Rewrite the answer, fixing whatever is wrong.",
        "Produce a corrected and complete version.",
    ),
    "test": (
        "Write cases that would expose a wrong answer.",
        "Try the answer on boundary cases and report the results.",
    ),
    "explain": (
        "Explain the result to the person who asked.",
        "Summarise the answer and why it holds.",
    ),
}

TOPICS = {
    "algebra": "quadratic, polynomial, inequality, root, coefficient, matrix, determinant, "
    "logarithm, sequence, common factor, linear system, discriminant",
    "calculus": "integral, derivative, limit, series, substitution, tangent, gradient, "
    "remainder term, inflection point, chain rule, asymptote, boundary condition",
    "physics": "momentum, pendulum, circuit, friction, lens, voltage, torque, wavelength, "
    "heat flow, projectile, magnetic field, spring constant",
    "chemistry": "titration, buffer, equilibrium, molar mass, catalyst, oxidation state, yield, "
    "enthalpy, solubility, isomer, reaction rate, limiting reagent",
    "essay": "thesis, paragraph, citation, counterargument, conclusion, transition, source, "
    "narrator, metaphor, opening, quotation, line of argument",
    "python": "generator, decorator, dictionary, traceback, coroutine, list comprehension, "
    "import, fixture, context manager, dataclass, iterator, type hint",
    "sql": "join, index, transaction, subquery, migration, foreign key, query plan, view, "
    "window function, deadlock, aggregate, constraint",
    "systems": "mutex, pointer, allocator, socket, ring buffer, thread pool, cache line, "
    "system call, file descriptor, signal handler, atomic counter, page fault",
}

QUESTION_SHAPES = (
    "I worked out the {a} and got {n}, but the {b} does not agree with it.",
    "Why does the {a} change when I alter the {b}?",
    "In part {k} we are given a {a} together with {n} values for the {b}.",
    "My notes say that the {a} depends on the {b}, and I cannot see how.",
    "The {a} looks fine until the {b} reaches {n}.",
    "We tried replacing the {a} with a {b} and the result was off by {k}.",
    "Is it safe to ignore the {a} here, or does the {b} rely on it?",
    "Last week's version used a {a}; this one has {k} of them and a {b}.",
    "Line {n} mentions the {a} before the {b} has been defined.",
    "A classmate started from the {a} instead, then compared it with the {b}.",
    "Assume that the {a} stays fixed while the {b} grows {k} times.",
    "The feedback I got was that my {a} hides a problem in the {b}.",
)

ANSWER_SHAPES = (
    "Start from the {a}, since it fixes the {b}.",
    "Step {k}: relate the {a} to the {b}, which gives {n}.",
    "The {a} holds here because the {b} does not change.",
    "Note that the {a} is used twice, once through the {b}.",
    "Checking against the {a} confirms the value {n} for the {b}.",
    "It would be clearer to separate the {a} from the {b}.",
    "This leaves {k} cases for the {a}, and the {b} rules out all but one.",
)

# From easiest to hardest.
DIFFICULTY_HINTS = (
    ("This is from the first week.", "It is a warm-up exercise.", "I am a complete beginner."),
    ("It should be routine.", "This is ordinary homework.", "We saw a similar example in class."),
    ("It is from the midterm.", "I understand about half of it.", "The usual method half works."),
    ("It has some tricky corners.", "My tutor was unsure too.", "This is the advanced section."),
    ("It is a competition problem.", "Nobody on the team can explain it.", "It is very subtle."),
)

# From shortest to longest.
SIZE_HINTS = (
    ("One line is enough.", "Just the result, please.", "Keep it very short."),
    ("A brief answer will do.", "No need for much detail.", "A quick pointer would help."),
    ("Please show the main steps.", "Some explanation would be good.", "An example may help."),
    ("Please go into detail.", "Cover each part separately.", "Walk me through all of it."),
    ("I need an exhaustive treatment.", "Leave nothing out.", "Write it up as a full report."),
)
