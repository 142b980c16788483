#pragma once

// What it would cost a node to use a supplier, as a time, so that distance, loss and load compare.

#include "core/pull/plan.h"

namespace lockstep {

/// Whether `relay` is a relay, and those on `ladder` are all in its region.
[[nodiscard]] bool is_all_in_region_of(const Ladder& ladder, const Supplier& relay);

[[nodiscard]] Duration cost_as_main(const TreeContext& context, const Situation& situation,
                                    const Supplier& supplier);
/// As the next backup on `ladder`. It is best if it fails apart from those already there.
[[nodiscard]] Duration cost_as_backup(const TreeContext& context, const Situation& situation,
                                      const Supplier& supplier, const Ladder& ladder);
/// What an edge pays besides if `main` leaves no time to ask any backup, so that one has to send
/// everything. A near relay can be asked later than a far one, so at a low latency the far one is
/// the cheaper main supplier.
[[nodiscard]] Duration cost_of_cover(const TreeContext& context, const Situation& situation,
                                     const Suppliers& suppliers, const Supplier& main);
/// A supplier that has no new frames is no use in a failure, however near it is.
[[nodiscard]] Duration cost_of_starving(const TreeContext& context, const Suppliers& suppliers,
                                        const Supplier& supplier);

}  // namespace lockstep
