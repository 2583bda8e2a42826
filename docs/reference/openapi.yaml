openapi: 3.1.0
info:
  title: Tessa gateway
  version: "1"
  description: >-
    Sends payments, each at most once for its key, and tells their outcomes. Only a reply with the field
    `outcome` is one. After no reply, or any 5xx but 503, repeat the request. gateway.md has the whole contract.
servers:
  - url: http://127.0.0.1:8001
security: [{}, {token: []}, {certificate: []}]

paths:
  /v1/messages:
    get:
      operationId: listOpen
      summary: Lists the sent keys that are unknown, in the order of their bytes.
      parameters:
        - $ref: "#/components/parameters/Log"
        - {name: after, in: query, description: "None at first, and then the last reply's `next`.", schema: {type: string}}
        - {name: stored, in: query, description: "Only those in the outbox, or only the rest.", schema: {type: boolean}}
      responses:
        "200":
          description: The next keys. The list goes on unless `next` is null, even after an empty page.
          content:
            application/json:
              schema:
                type: object
                required: [log, messages, next]
                properties:
                  log: {type: string}
                  messages: {type: array, items: {$ref: "#/components/schemas/Outcome"}, maxItems: 1000}
                  next: {type: [string, "null"]}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "507": {$ref: "#/components/responses/NoRoom"}
    post:
      operationId: pay
      summary: Sends the body. A repeat of the key joins the first request, or gets its outcome.
      parameters:
        - {name: Idempotency-Key, in: header, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - $ref: "#/components/parameters/RequiredLog"
        - {name: X-Jws-Signature, in: header, description: The message is never delivered without it., schema: {type: string}}
        - {name: Content-Digest, in: header, description: The message is never delivered without it., schema: {type: string}}
        - {name: traceparent, in: header, description: It is passed on where it can be., schema: {type: string}}
        - name: to
          in: query
          required: true
          description: SERVICE@BIC, or the addresses of the receiver's instances.
          schema: {type: array, items: {type: string}, minItems: 1, maxItems: 8}
        - name: timeout
          in: query
          description: For how many seconds it is offered. The default is 5, and 1 more for each MiB.
          schema: {type: number, exclusiveMinimum: 0, maximum: 60}
        - name: deadline
          in: query
          description: >-
            When offering ends. With no `timeout`, one that is over 60 s ahead stores the message until then. After
            `not_sent`, a later one opens a new try.
          schema: {type: string, format: date-time}
        - {name: protected, in: query, description: Sends on two paths at once., schema: {type: boolean}}
        - $ref: "#/components/parameters/Wait"
        - {name: after, in: query, description: A key that must be acknowledged first. Changing it takes a later `deadline`., schema: {type: string}}
        - {name: priority, in: query, description: Bulk yields to other payments., schema: {enum: [normal, bulk]}}
      requestBody:
        description: Up to 16 MiB, of any type.
        content: {"*/*": {}}
      responses:
        "200": {$ref: "#/components/responses/Outcome", description: "`acknowledged`: the application accepted it, once."}
        "202": {$ref: "#/components/responses/Outcome", description: "`unknown`, with `wait=0`."}
        "424": {$ref: "#/components/responses/Outcome", description: "`rejected`: the application refused it."}
        "503": {$ref: "#/components/responses/Outcome", description: "`not_sent`, up to the reply's deadline."}
        "504": {$ref: "#/components/responses/Outcome", description: "`unknown`. The gateway goes on settling it."}
        "421": {$ref: "#/components/responses/Refusal", description: "`Tessa-Log` names another log."}
        "422": {$ref: "#/components/responses/Refusal", description: "The key has another receiver, type or body."}
        "428": {$ref: "#/components/responses/Refusal", description: "`Tessa-Log` is missing."}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "500": {$ref: "#/components/responses/Refusal", description: "The log has the key, and the request is too broken to compare, or its `after` cannot be obeyed, or the key is another client's."}
        "507": {$ref: "#/components/responses/NoRoom"}

  /v1/batch:
    post:
      operationId: payMany
      summary: Makes many requests of `pay` at once. Each has its own key and outcome.
      requestBody:
        required: true
        description: Up to 16 MiB.
        content:
          application/json:
            schema:
              type: object
              required: [requests]
              properties:
                requests:
                  type: array
                  maxItems: 500
                  items:
                    type: object
                    required: [query, headers]
                    oneOf: [{required: [body]}, {required: [base64]}]
                    properties:
                      query: {type: string, description: "That of `pay`, percent-encoded.", examples: ["to=payments@BANKDEFF&timeout=2"]}
                      headers: {$ref: "#/components/schemas/Headers", description: "Those of `pay`. Each needs its own Idempotency-Key and Tessa-Log."}
                      body: {type: string}
                      base64: {type: string, contentEncoding: base64}
      responses:
        "200":
          description: What `pay` would have answered to each, in their order.
          content:
            application/json:
              schema:
                type: object
                required: [responses]
                properties:
                  responses:
                    type: array
                    items:
                      type: object
                      required: [status, body]
                      properties:
                        status: {type: integer}
                        body: {anyOf: [{$ref: "#/components/schemas/Outcome"}, {$ref: "#/components/schemas/Refusal"}]}
        "4XX": {$ref: "#/components/responses/Refusal", description: The batch is wrong. That says nothing of earlier requests with its keys.}
        "507": {$ref: "#/components/responses/NoRoom"}

  /v1/messages/{key}:
    parameters:
      - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
    get:
      operationId: outcome
      summary: Gives the outcome of the key's latest try.
      parameters:
        - $ref: "#/components/parameters/Log"
        - $ref: "#/components/parameters/Wait"
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "404": {$ref: "#/components/responses/Refusal", description: "No record. A POST may still be on its way."}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "507": {$ref: "#/components/responses/NoRoom"}
    delete:
      operationId: void
      summary: Voids every try if it still can, and gives the outcome. Pay another way only after `not_sent` here.
      parameters:
        - $ref: "#/components/parameters/RequiredLog"
        - name: to
          in: query
          description: The payment's receiver, which is asked after a restart. With the id of a log that is declared lost, their ledger is asked.
          schema: {type: array, items: {type: string}, maxItems: 8}
        - {name: deadline, in: query, description: "The payment's own, if the key may be forgotten.", schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/Wait"
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "507": {$ref: "#/components/responses/NoRoom"}
    put:
      operationId: settle
      summary: Records the operator's word for a key that is unknown.
      parameters:
        - $ref: "#/components/parameters/RequiredLog"
        - {name: outcome, in: query, required: true, schema: {enum: [acknowledged, rejected, not_sent]}}
        - {name: from, in: query, description: "For a received key, the member that sent it.", schema: {type: string}}
        - {name: deadline, in: query, description: That of the try that is meant. A second not_sent for one key needs it., schema: {type: string, format: date-time}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "409": {$ref: "#/components/responses/Refusal", description: The key is not the operator's to settle.}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "507": {$ref: "#/components/responses/NoRoom"}

  /v1/receipts/{key}:
    get:
      operationId: receipt
      summary: Has both members sign the outcome of a key that is acknowledged or rejected.
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - $ref: "#/components/parameters/Log"
        - {name: timeout, in: query, description: For how many seconds to try., schema: {type: number, exclusiveMinimum: 0, maximum: 60, default: 5}}
        - {name: to, in: query, description: Addresses of the payee to ask first., schema: {type: array, items: {type: string}, maxItems: 8}}
      responses:
        "200":
          description: The receipt. Keep its bytes as they are, for `tessa gateway verify`.
          content:
            application/json:
              schema:
                type: object
                required: [statement, payee_signature, payer_signature]
                properties:
                  statement:
                    type: object
                    required: [payer, payee, key, outcome, by_operator, received_at, body_sha256, fingerprint, answer_sha256]
                    properties:
                      payer: {type: string}
                      payee: {type: string}
                      key: {$ref: "#/components/schemas/Key"}
                      outcome: {type: string, enum: [acknowledged, rejected]}
                      by_operator: {type: boolean}
                      received_at: {type: [string, "null"], format: date-time}
                      body_sha256: {type: string}
                      fingerprint: {type: string}
                      answer_sha256: {type: [string, "null"]}
                  payee_signature: {type: string}
                  payer_signature: {type: string}
        "409": {$ref: "#/components/responses/Refusal", description: The key has no receipt.}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "502": {$ref: "#/components/responses/Refusal", description: The payee has not signed in time. Ask again.}
        "507": {$ref: "#/components/responses/NoRoom"}

  /v1/resend/{key}:
    put:
      operationId: resendHeld
      summary: The operator has a copied log send a stored message, once its receiver's ledger has said that it lacks the key.
      parameters:
        - {name: key, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/RequiredLog"
        - {name: force, in: query, description: Sends it without asking., schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Outcome"}
        "409": {$ref: "#/components/responses/Refusal", description: "It stays held, or is no stored message that is held."}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "507": {$ref: "#/components/responses/NoRoom"}

  /v1/outcomes:
    get:
      operationId: follow
      summary: Lists final outcomes in the log's order.
      parameters:
        - $ref: "#/components/parameters/Log"
        - {name: after, in: query, description: "0 at first, and then the last reply's `position`. A number such as `next` needs the `Tessa-Log` of the gateway's present run.", schema: {type: string}}
        - $ref: "#/components/parameters/Wait"
      responses:
        "200":
          description: The next outcomes.
          content:
            application/json:
              schema:
                type: object
                required: [log, outcomes, next, position]
                properties:
                  log: {type: string}
                  outcomes: {type: array, items: {$ref: "#/components/schemas/Outcome"}, maxItems: 1000}
                  next: {type: integer, format: int64}
                  position: {type: [string, "null"]}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "500": {$ref: "#/components/responses/Refusal", description: The log cannot be read.}

  /v1/names/{name}:
    get:
      operationId: resolve
      summary: Shows where SERVICE@BIC leads.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Its member and instances.
          content:
            application/json:
              schema:
                type: object
                required: [name, member, instances]
                properties:
                  name: {type: string}
                  member: {type: string}
                  instances:
                    type: array
                    items:
                      type: object
                      required: [address, weight, standing, open_calls]
                      properties:
                        address: {type: string}
                        weight: {type: integer}
                        standing: {type: string}
                        open_calls: {type: integer}
        "404": {$ref: "#/components/responses/Refusal", description: It leads nowhere.}
        "4XX": {$ref: "#/components/responses/Refusal"}
        "507": {$ref: "#/components/responses/NoRoom"}

  /v1/log:
    get:
      operationId: log
      summary: Gives the log's id, which changes at each start. Store it with each new payment.
      responses:
        "200":
          description: The id.
          content:
            application/json:
              schema: {type: object, required: [log], properties: {log: {type: string}}}
        "4XX": {$ref: "#/components/responses/Refusal"}

  /v1/group:
    get:
      operationId: group
      summary: Gives a group's seats, as their leader sees them. A lone gateway answers 404.
      responses:
        "200":
          description: The seats.
          content:
            application/json:
              schema:
                type: object
                required: [log, leader, term, seats]
                properties:
                  log: {type: string}
                  leader: {type: integer}
                  term: {type: integer}
                  seats:
                    type: array
                    items:
                      type: object
                      required: [seat, state, lag]
                      properties:
                        seat: {type: integer}
                        state: {type: string, enum: [fit, unfit, silent]}
                        lag: {type: integer}
        "4XX": {$ref: "#/components/responses/Refusal"}

webhooks:
  batch:
    post:
      operationId: takeBatch
      summary: What the gateway POSTs to `--deliver-batches-to`. batches.md has the whole contract.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [requests]
              properties:
                requests:
                  type: array
                  minItems: 1
                  maxItems: 100
                  items:
                    type: object
                    required: [id, headers]
                    oneOf: [{required: [body]}, {required: [base64]}]
                    properties:
                      id: {type: string}
                      headers: {$ref: "#/components/schemas/Headers", description: "Those of a message that comes alone, in lower case."}
                      body: {type: string}
                      base64: {type: string, contentEncoding: base64}
      responses:
        "2XX":
          description: The reply to each, in any order. Only its own response decides a message.
          content:
            application/json:
              schema:
                type: object
                required: [responses]
                properties:
                  responses:
                    type: array
                    items:
                      type: object
                      required: [id, status]
                      properties:
                        id: {type: string}
                        status: {type: integer, minimum: 100, maximum: 999}
                        headers: {$ref: "#/components/schemas/Headers"}
                        body: {type: string}
                        base64: {type: string, contentEncoding: base64}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    certificate: {type: mutualTLS}

  parameters:
    Log: {name: Tessa-Log, in: header, description: "The id of the log that the request is for. A log that has replaced another requires it.", schema: {type: string}}
    RequiredLog: {name: Tessa-Log, in: header, required: true, description: "The id from /v1/log that was stored with the payment before its first POST. Never fetch a new one for a repeat.", schema: {type: string}}
    Wait: {name: wait, in: query, description: The most seconds to wait for a final outcome., schema: {type: number, minimum: 0, maximum: 60}}

  responses:
    Outcome:
      description: The outcome.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Refusal:
      description: No outcome. The request is wrong, or its client lacks the right, or the key is another client's.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}
    NoRoom:
      description: No outcome. The gateway has no room, cannot write its log, or is stopping.
      content: {application/json: {schema: {$ref: "#/components/schemas/Refusal"}}}

  schemas:
    Key: {type: string, description: "One line of up to 255 bytes of UTF-8, not in quotes.", minLength: 1, maxLength: 255}
    Headers: {type: object, additionalProperties: {type: string}, maxProperties: 100}
    Networks: {type: array, items: {type: string, examples: ["1-ff00:0:110"]}}
    Refusal:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
        log: {type: string}
    Outcome:
      type: object
      required: [outcome, reason, status, key, deadline, log, to, paths, networks, answer]
      properties:
        "n": {type: integer, format: int64, description: "Its number in the log, in a list."}
        outcome: {enum: [acknowledged, rejected, not_sent, unknown]}
        reason: {type: [string, "null"]}
        status: {type: [integer, "null"], description: The application's 4xx.}
        key: {$ref: "#/components/schemas/Key"}
        deadline: {type: string, format: date-time}
        log: {type: string}
        to: {type: [string, "null"], description: "The instance that has it, or may have it."}
        name: {type: string, description: The SERVICE@BIC that it was sent to.}
        client: {type: string, description: "The client whose key it is, where clients have names."}
        paths: {type: array, items: {type: string}}
        networks: {$ref: "#/components/schemas/Networks"}
        estimated: {type: boolean, description: The message may have taken further paths.}
        stored: {type: boolean, description: It is in the outbox.}
        answer:
          description: The body of the application's reply.
          oneOf: [{type: "null"}, {$ref: "#/components/schemas/Answer"}, {$ref: "#/components/schemas/MissingAnswer"}]
    Answer:
      type: object
      required: [type, networks]
      properties:
        type: {type: [string, "null"]}
        headers: {type: object, additionalProperties: {type: string}, description: "Its x-jws-signature, content-digest and traceparent."}
        networks: {$ref: "#/components/schemas/Networks"}
        body: {type: string}
        base64: {type: string, contentEncoding: base64, description: In place of a body that is not UTF-8.}
    MissingAnswer:
      type: object
      required: [missing, reason]
      properties:
        missing: {enum: [too_long, unreadable, no_shared_path, undelivered, no_room]}
        reason: {type: string}
