# An SRT listener stayed deaf after its interface was made again

An independent check in the field's conditions found it: the listener was bound once. Every transport now watches its place, which
`EachTransport.FindsAnInterfaceThatIsMadeAgain` holds.
