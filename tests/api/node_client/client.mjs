// Uses the official Node client as its own documentation does, and prints what each call gave.

import OpenAI from "openai";

const client = new OpenAI({ baseURL: process.argv[2], apiKey: "unused", maxRetries: 0 });
const model = "auto";
const messages = [{ role: "user", content: "What is 2 and 3?" }];
const parameters = {
  type: "object",
  properties: { a: { type: "integer" }, b: { type: "integer" } },
  required: ["a", "b"],
  additionalProperties: false,
};
const add = ({ a, b }) => a + b;

async function runTools(stream) {
  const tool = { type: "function", function: { function: add, parse: JSON.parse, parameters } };
  return client.chat.completions.runTools({ model, messages, tools: [tool], stream }).finalContent();
}

/** `last` goes only with the second call, which brings the result of the tool. */
async function respond(call, last = {}) {
  const request = { model, tools: [{ type: "function", name: "add", parameters, strict: true }] };
  const first = await call({ ...request, input: messages });
  const { call_id, arguments: given } = first.output.find((item) => item.type === "function_call");
  const result = { type: "function_call_output", call_id, output: `${add(JSON.parse(given))}` };
  return call({ ...request, ...last, input: [...messages, ...first.output, result] });
}

async function streamedResponse() {
  let text;
  const response = await respond((request) => {
    text = "";
    const stream = client.responses.stream(request);
    return stream.on("response.output_text.delta", ({ delta }) => (text += delta)).finalResponse();
  });
  return [text, response.status];
}

async function streamedChat(content) {
  const request = { model, messages: [{ role: "user", content }], stream_options: { include_usage: true } };
  let [text, tokens] = ["", null];
  for await (const chunk of await client.chat.completions.create({ ...request, stream: true })) {
    text += chunk.choices[0]?.delta.content ?? "";
    tokens = chunk.usage?.completion_tokens ?? tokens;
  }
  return [text, tokens];
}

const schema = { type: "object", properties: { total: { type: "integer" } }, required: ["total"] };
const format = { type: "json_schema", name: "total", schema };
const failure = (call) => call.then(() => null, (error) => error.message);

console.log(
  JSON.stringify({
    tools: await runTools(false),
    streamed_tools: await runTools(true),
    streamed_chat: await streamedChat("Hello."),
    response: (await respond((request) => client.responses.create(request))).output_text,
    streamed_response: await streamedResponse(),
    parsed_response: (await respond((request) => client.responses.parse(request), { text: { format } })).output_parsed,
    cut_chat: await failure(streamedChat("Break off.")),
    cut_response: await failure(client.responses.stream({ model, input: "Break off." }).finalResponse()),
    refused: await failure(client.responses.create({ model, input: "Hello.", previous_response_id: "resp_1" })),
  }),
);
