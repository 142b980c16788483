#pragma once

// With two inputs far apart, a picture is due a latency after it reached whichever source gave it
// its time. Edges may pause for an input that is behind, and catch up with one that is ahead.

#include "lab/check/record.h"

namespace lockstep::lab {

/// For how long a frame may be held up on its way to a source, and still be owed.
Duration slack_of(const Record& record);

/// Whether any source or leg has the encoder's frames later than another.
bool inputs_lag(const Record& record);

/// `record` as if each frame had been sent when it reached the source that the middle edge went by.
Record with_level_inputs(Record record);

/// By slot, how long before its sending a frame was captured, as near to what `edge` says as may
/// be: between the two inputs, and gaining on the earlier one no faster than is promised.
std::vector<Duration> capture_leads_with_lag(const Record& record, const NodeRecord& edge);

/// Whether the inputs are further apart than the latency has slack for, and edges had the frame in
/// different epochs from a time when both sources led.
bool is_from_parted_sources(const Record& record, size_t slot);

}  // namespace lockstep::lab
