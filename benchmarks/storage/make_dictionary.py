"""Writes a Zstandard dictionary like `jobs/dictionary_1.zstd`, which itself must never change.

    python make_dictionary.py NEW_FILE

It is made only of this project's documents and code and of the phrases below. It holds no job's
text, which would outlive that job's deletion, and none of the simulator's, which would flatter it.
"""

import json
import random
import re
import sys
from pathlib import Path

import zstandard

ROOT = Path(__file__).parents[2]
TRAINED_BYTES = 24 << 10

PHRASES = """
I'm sorry, but I can't help with that. Unfortunately, I don't have enough information to determine
whether this is correct. Could you please provide more details about what you would like to know?
Sure! Here's a step-by-step explanation of how to solve this problem. Certainly! Below is an example
that you can use as a starting point. Let me know if you have any questions or need further
assistance. Thank you for your message. I hope this helps! You are a helpful assistant. Answer the
user's question based on the following context, and respond only with valid JSON. Do not include any
other text. Summarize the following document in a few sentences. Please make sure that your response
is accurate, clear and concise. Which of the following statements best describes the relationship
between them? What is the difference between the two? How many are there in total? How much does it
cost per hour? Let's think step by step. Let's break down the problem. First, we need to find the
total number of items. Next, we can calculate the amount of time that it takes. Then, we multiply
the result by the remaining value, subtract the original price, and divide both sides of the
equation by the same factor. Substituting these values into the formula, we get approximately the
percentage of the average. Finally, we add them together. Therefore, the correct answer is the
second option. The final answer is given by the sum of the probability distribution, which is equal
to or greater than the maximum, and less than the minimum, respectively. This means that there is no
significant change in the overall performance. However, it's important to note that the results may
vary depending on the specific requirements of your application. For example, you might want to
consider using a different approach, such as a more efficient algorithm or an alternative
implementation. In addition, there are several potential issues with the current solution, including
security, reliability and maintainability. Additionally, this can lead to unexpected behavior
because it doesn't properly handle edge cases. On the other hand, the main advantage is that it
allows you to understand the underlying structure. In summary, these factors are typically
associated with an increase or decrease in the quality of the product. In conclusion, according to
the information provided, it is likely that the company should focus on improving customer
experience, business development, management and communication. As a result, people who work in
education, research, government, healthcare, science and technology have the opportunity to
contribute to the community, the environment and the economy of the world. Although the evidence
suggests that individuals generally benefit from appropriate treatment, further analysis is
necessary in order to identify the possible causes, effects, symptoms and conditions. This process
involves multiple components, each of which is responsible for a particular function. It refers to
the principle that energy, temperature, pressure, velocity and distance are related. Keep in mind
that you will need to install the required dependencies and update the configuration before you
continue. Make sure to replace the placeholder with your actual account and password. Instead of
creating a new instance every time, the method returns the existing object if available. They were
originally introduced during the early years of the century, throughout the United States, and have
since become one of the most common, popular and effective strategies for this purpose.
"""
MARKUP = r"""

## Overview

### Step 1: Introduction

**Explanation:**

1. **Example**: description
2. **Summary**: recommendation
   - **Note:** parameters

| Name | Description |
|------|-------------|

```json
{
  "reasoning": "",
  "answer": "",
  "name": "",
  "type": "string",
  "description": "",
  "properties": {
    "items": []
  },
  "required": true
}
```

```python
import numpy as np

def main():
    for i in range(len(data)):
        if not isinstance(value, str):
            raise ValueError(f"Invalid input")
        result.append(value)
    print(result)
    return result

if __name__ == "__main__":
    main()
```

```javascript
export default async function () { const response = await fetch("https://www.example.com/");
console.log(error); } public static void <div class=""></div> SELECT * FROM WHERE
```
\[ \frac{1}{2} \times \text{} \cdot \sqrt{} \left( \right) \approx \boxed{} \]
"""
REQUESTS = (
    '{"type":"function","function":{"name":"","arguments":"{","parameters":{"type":"object",'
    '"tool_calls":[{"id":"call_"tool_call_id":"tools":[{"tool_choice":"skip_if":{"step":"prompt":"'
    '"response_format":{"type":"json_schema","json_schema":{"sampling":{"temperature":0.,"top_p":'
    '{"input":"","messages":[{"role":"system","content":"},{"role":"assistant","content":"'
    '"},{"role":"user","content":"}],"overrides_digest":"=="prefer":"priority":"tags":["system":"'
    '","max_tokens":,"min_model":"cancelled The job was cancelled.timed_out'
    '{"input":"","steps":[{"instruction":".","kind":"check"},{"instruction":"'
    '.","kind":"plan"}],"workflow":"","tenant":"default","deadline_s":60.0,"timeout_s":"metadata":{'
)


def routing(rng):
    """The tail of a step's packed result."""

    def number(most, digits):
        return round(rng.uniform(0, most), digits)

    models = ["small", "medium", "large"]
    model, score = rng.choice(models), rng.choice([None, number(1, 4)])
    options = [[m, number(1, 3), rng.randrange(900), number(9, 2), number(0.03, 5)] for m in models]
    reason = rng.choice(["first"] * 5 + ["retry", "low_score"])
    outcome = rng.choice(["committed"] * 5 + ["outscored", "failed"])
    server = f"http://10.0.{rng.randrange(9)}.{rng.randrange(255)}:8000/v1"
    attempt = [model, server, reason, outcome, number(20, 3), number(30, 3), rng.randrange(3000)]
    return [model, score, rng.randrange(900), "stop", 1, [[*attempt, score, options, 0.0, 0.0]]]


def as_json(value):
    return json.dumps(value, separators=(",", ":"), ensure_ascii=False).encode()


if __name__ == "__main__":
    rng = random.Random(0)
    pages = sorted([*ROOT.glob("docs/*.md"), *ROOT.glob("journal/*.md")])
    texts = [re.sub(r"(?<=\w)\n(?=\w)", " ", page.read_text()) for page in pages]
    texts += [path.read_text() for path in sorted(ROOT.glob("src/keelhaul/api/*.py"))]
    parts = [text[at : at + 900] for text in texts for at in range(0, len(text), 900)]
    samples = [as_json([part, *routing(rng)]) for part in parts]
    trained = zstandard.train_dictionary(TRAINED_BYTES, samples, dict_id=1, level=3).as_bytes()
    # A dictionary ends with its text, so more can be added. What is last is cheapest to refer to.
    added = as_json(MARKUP + PHRASES.replace("\n", " ")) + REQUESTS.encode() + as_json(routing(rng))
    Path(sys.argv[1]).write_bytes(trained + added)
