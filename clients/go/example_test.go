package quillmark_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"example.com/quillmark"
)

func ExampleClient_Transfer() {
	ctx := context.Background()
	client, err := quillmark.Connect(ctx, []string{"127.0.0.1:7101", "127.0.0.1:7102"}, quillmark.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	_, err = client.Transfer(ctx, quillmark.Transfer{Key: "order-17", Payer: "alice", Payee: "shop", Amount: 350})
	var short *quillmark.InsufficientFundsError
	switch {
	case err == nil:
		fmt.Println("paid")
	case errors.As(err, &short):
		fmt.Println("declined: the balance is", short.Balance)
	case errors.Is(err, quillmark.ErrOutcomeUnknown), errors.Is(err, quillmark.ErrNotRun):
		fmt.Println("call again with the same key")
	default:
		log.Fatal(err)
	}
}
