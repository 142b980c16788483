#pragma once

// Reads what releases before the log stored: dated records of controls, of the pages of tables of
// rights, and of the hosts' parts. Nothing writes these tables any more.

#include "core/control/rights_file.h"

namespace lockstep {

/// What the whole tables in `records` say, or nothing if there is none. It checks no signature.
/// Where tables had crossed, it grants only what all of them grant, and its stamp says so.
std::optional<FiledTable> old_table_in(std::span<const ControlRecord> records);

/// What the records add to `facts`. Each server brings its own, in any order.
std::vector<Edit> edits_to_adopt(std::span<const ControlRecord> records, const FactMap& facts);

}  // namespace lockstep
