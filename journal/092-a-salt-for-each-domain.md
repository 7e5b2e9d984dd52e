# A salt for each domain

*2027-01-05*

## The problem

A block's hash was keyed with its domain's number. A copy on a second grid should keep its addresses, since pointer
blocks contain them. But there the same number is another tenant's, and number 0 is every grid's default domain.

## Options

None was measured: they differ in what they must store and trust.

1. **Make the domain's number itself random and wide.** That is one concept in place of two. But an index entry has the
   number, so each supernode would need a table of short numbers, which an administrator could grow without bound by
   naming domains that do not exist (R19). And the first token is made before its grid, so it cannot state the default
   domain's.
2. **A salt in each token, beside the number.** An administrator who acts in a domain would have to state its salt too.
   With one domain's number and another's salt, it could store blocks at the other's addresses.
3. **The map gives the salt of a number.** Chosen. The grid draws 128 bits when it is formed, and a domain's salt is
   those xor its number. Two domains of a grid therefore never share one, and two grids only by a chance of 2^-96.

Tokens, receipts and index entries did not change, and no client ever states a salt. Each root records its salt, in 16
bytes, so a reader and the recovery tool need no map.

## Left for a copy to a second grid

A domain that comes from another grid will get an ordinary number, and an entry in the map that `Map::salt_of` prefers.
Whatever adds that entry must refuse a salt that another domain of the grid has, or may come to have.
