// Walks through a remittance between the three firms of `scripts/corridor`, as docs/corridor.md does.
//
//     npm ci && npm run corridor [FIRST_PORT]
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

type Schemas = components["schemas"];
const [US, PROVIDER, MX] = ["BANKUS33XXX", "FXPRGB22XXX", "BANKMXMMXXX"];
const headers = { authorization: "Bearer a-token-for-the-corridor" };
const connector = (offset: number) =>
  createClient<paths>({ baseUrl: `http://127.0.0.1:${Number(process.argv[2] ?? 7500) + offset}`, headers });
const [us, provider, mx] = [0, 1, 2].map(connector);
type Connector = typeof us;
const run = Date.now().toString(36);
const key = (name: string) => ({ header: { "Idempotency-Key": `${name}-${run}` } });

// A 503 or a lost connection says nothing, so the same call is made again.
async function answer<T>(call: () => Promise<{ data?: T; error?: unknown; response: Response }>): Promise<T> {
  for (let tries = 0; tries < 60; tries++, await sleep(1000)) {
    const result = await call().catch(() => undefined);
    if (result?.data) return result.data;
    if (result && result.response.status !== 503) throw new Error(JSON.stringify(result.error));
  }
  throw new Error("the outcome is not known yet");
}

const pay = (firm: Connector, name: string, body: Schemas["PaymentRequest"]) =>
  answer(() => firm.POST("/v1/payments", { params: key(name), body }));

async function movements(firm: Connector, name: string): Promise<Schemas["Movement"][]> {
  const params = { query: { reference: `${name}-${run}` } };
  for (let tries = 0; tries < 600; tries++, await sleep(100)) {
    const page = await answer(() => firm.GET("/v1/movements", { params }));
    if (page.movements.length > 0) return page.movements;
  }
  throw new Error(`${name} is not in the feed`);
}

// The first leg goes to the provider, and the second has its price.
async function exchange(firm: Connector, amount: string, currency: string, to: string, wanted: string) {
  const quote = await answer(() => firm.POST("/v1/quotes", { body: { firm: PROVIDER, amount, currency, wanted } }));
  assert(quote.accept, quote.reason);
  return { to: PROVIDER, amount, currency, more_legs: [{ from: PROVIDER, to, amount: quote.amount!, currency: wanted }] };
}

// 1. Check the payee.
const account = { "creditor.account": "032180000118359719" };
const check = await answer(() => us.POST("/v1/payee-checks", { body: { firm: MX, details: account } }));
assert.equal(check.details?.["creditor.name"], "María Ruiz");

// 2. Get a price, and pay. A repeat gives the first answer.
const details = { ...account, ...check.details, "debtor.name": "Alice Adams", "debtor.account": "000123456789" };
const remittance = { ...(await exchange(us, "100.00", "USD", MX, "MXN")), details };
const paid = await pay(us, "REMIT", remittance);
assert.equal(paid.status, "applied");
assert.deepEqual(await pay(us, "REMIT", remittance), paid);

// 3. Each firm books it from its own feed.
const [credit] = await movements(mx, "REMIT");
assert.deepEqual([credit.amount, credit.sender_bic, credit.memo], ["1705.00", US, `details:${credit.details_hash}`]);
assert.deepEqual((await movements(provider, "REMIT")).map((it) => it.amount), ["100.00", "1705.00"]);
console.log("paid", credit);

// 4. The payee's bank refuses an unknown account, and the provider a better rate than its own.
const unknown = await pay(us, "UNKNOWN", { ...remittance, details: { ...details, "creditor.account": "1" } });
const greedy = await pay(us, "GREEDY", { ...remittance, amount: "99.00" });
assert.deepEqual([unknown, greedy].map((it) => [it.status, it.reason, it.refused_by]), [
  ["rejected", "AC01", MX],
  ["rejected", "AM12", PROVIDER],
]);

// 5. A part goes back. The same sum again would be more than came.
const refund = { ...(await exchange(mx, "1000.00", "MXN", US, "USD")), refund_of: credit.id, reason: "CUST" };
assert.equal((await pay(mx, "BACK-1", refund)).status, "applied");
assert.equal((await pay(mx, "BACK-2", refund)).reason, "AM09");
const [back] = await movements(us, "BACK-1");
assert.deepEqual([back.amount, back.refund_of, back.reason], ["58.00", paid.id, "CUST"]);
console.log("refunded", back);

// 6. Cash for pick-up is held, and the payee's bank settles it. Its webhook has been told the id.
const hold = { payment: remittance, resolver: MX, expires_in: "3d" };
const held = await answer(() => us.POST("/v1/holds", { params: key("CASH"), body: hold }));
const params = { ...key("PICKUP"), path: { id: held.id! } };
assert.equal((await answer(() => mx.POST("/v1/holds/{id}/settle", { params, body: {} }))).status, "applied");
console.log("picked up", (await movements(mx, "CASH"))[0]);
