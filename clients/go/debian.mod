// What the project's checks build with, in place of go.mod: Debian's packages, and nothing from the network.
// The versions only have to be no lower than any that those ask of each other.
module example.com/quillmark

go 1.19

require (
	github.com/golang/protobuf v1.999.0
	golang.org/x/net v0.999.0
	golang.org/x/sys v0.999.0
	golang.org/x/text v0.999.0
	google.golang.org/genproto v0.999.0
	google.golang.org/grpc v1.999.0
	google.golang.org/protobuf v1.999.0
)

replace (
	github.com/golang/protobuf => /usr/share/gocode/src/github.com/golang/protobuf
	golang.org/x/net => /usr/share/gocode/src/golang.org/x/net
	golang.org/x/sys => /usr/share/gocode/src/golang.org/x/sys
	golang.org/x/text => /usr/share/gocode/src/golang.org/x/text
	google.golang.org/genproto => /usr/share/gocode/src/google.golang.org/genproto
	google.golang.org/grpc => /usr/share/gocode/src/google.golang.org/grpc
	google.golang.org/protobuf => /usr/share/gocode/src/google.golang.org/protobuf
)
