# gateway-29: a refused put on a slow link got no answer

**Showed.** Read from the code: a refused body was read for 5 s, and the connection then closed with bytes unread. That resets it, so the
client of a large put lost its 429 or 503.

**Cause.** The limit was on the whole body.

**Fix.** A refused body is read for as long as an accepted one, 60 s, unless it stalls for 5 s.

**Test.** `a_refused_body_is_read_for_as_long_as_any_other_unless_it_stalls`.

**Cost.** None.

**Found by.** The review.
