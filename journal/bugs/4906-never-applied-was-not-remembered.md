# 4906. `NeverApplied` was said, and another attempt was applied

Found by a test of the gRPC API on real processes, with two attempts of one request, the later with a renewed receipt.

A leader answers `NeverApplied` for an expired receipt and logs nothing, since the gateway may try again with newer ones. A gateway that could not try again
passed that on as final. It now first sends the doomed request, as it does for its own refusals. `r2_no_attempt_is_applied_once_another_was_told_that_none_will_be` shows it.
