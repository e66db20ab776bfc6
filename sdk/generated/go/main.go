// Pays, holds and settles through a connector, with a client generated from its OpenAPI file.
//
//	go generate && go run . URL PAYEE
package main

//go:generate go tool oapi-codegen -generate types,client -package main -o client.go ../openapi.json

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"os"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// After a timeout or a 503, a real program repeats the call with the same key.
func applied(payment *Payment, body []byte) string {
	if payment == nil || payment.Status != Applied {
		log.Fatal(string(body))
	}
	return *payment.Id
}

func main() {
	ctx, payee := context.Background(), os.Args[2]
	client := must(NewClientWithResponses(os.Args[1], WithRequestEditorFn(func(_ context.Context, request *http.Request) error {
		request.Header.Set("Authorization", "Bearer "+os.Getenv("TIDEWATER_API_TOKEN"))
		return nil
	})))

	payment := PaymentRequest{To: payee, Amount: "25.00", Currency: "USD"}
	paid := must(client.PayWithResponse(ctx, &PayParams{IdempotencyKey: "GO-1"}, payment))
	fmt.Println("paid", applied(paid.JSON200, paid.Body))
	found := must(client.FindPaymentWithResponse(ctx, &FindPaymentParams{Reference: "GO-1"}))
	receipt := must(client.GetReceiptWithResponse(ctx, applied(found.JSON200, found.Body)))
	fmt.Println("its receipt says", (*receipt.JSON200)["status"])

	held := must(client.PlaceHoldWithResponse(ctx, &PlaceHoldParams{IdempotencyKey: "GO-2"}, NewHold{Payment: payment, ExpiresIn: "3d"}))
	part := "20.00"
	settled := must(client.SettleHoldWithResponse(ctx, applied(held.JSON200, held.Body), &SettleHoldParams{IdempotencyKey: "GO-3"}, Settlement{Amount: &part}))
	fmt.Println("settled", applied(settled.JSON200, settled.Body))
}
