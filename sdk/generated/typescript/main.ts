// Pays, holds and releases through a connector, with types generated from its OpenAPI file.
//
//     npm ci && npm start URL PAYEE
import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

const [baseUrl, to] = process.argv.slice(2);
const headers = { authorization: `Bearer ${process.env.TIDEWATER_API_TOKEN}` };
const client = createClient<paths>({ baseUrl, headers });
const key = (reference: string) => ({ header: { "Idempotency-Key": reference } });

// After a timeout or a 503, a real program repeats the call with the same key.
function applied(answer: { data?: components["schemas"]["Payment"]; error?: unknown }): string {
  if (answer.data?.status !== "applied") throw new Error(JSON.stringify(answer.data ?? answer.error));
  return answer.data.id!;
}

const payment = { to, amount: "2.50", currency: "USD" };
console.log("paid", applied(await client.POST("/v1/payments", { params: key("TS-1"), body: payment })));

const items = ["TS-1", "TS-2"].map((reference) => ({ reference, payment }));
const batch = await client.POST("/v1/payments/batch", { body: items });
console.log("paid", batch.data!.map((data) => applied({ data })));

const id = applied(await client.POST("/v1/holds", { params: key("TS-3"), body: { payment, expires_in: "3d" } }));
const params = { ...key("TS-4"), path: { id } };
console.log("released", applied(await client.POST("/v1/holds/{id}/release", { params, body: {} })));
