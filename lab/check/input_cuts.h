#pragma once

// What the faults between the encoder and the sources have cost.

#include "lab/check/record.h"

namespace lockstep::lab {

/// Whether some source or leg lost any of what the encoder sent from `from` to `to`.
bool was_cut_on_the_way(const Record& record, TrueTime from, TrueTime to);
/// Whether a leg of `source` held any of that up for so long that it passes for silent, and the
/// source has another leg of the encoder to cut to.
bool may_have_left_held_leg(const Record& record, NodeIndex source, TrueTime from, TrueTime to);

/// Whether two legs bring what the encoder sent then as equal datagrams, close in time.
bool are_merged(const Record& record, size_t leg, size_t other, TrueTime sent);
/// Whether some source has two legs of the encoder that are not merged all the time.
bool has_fallback_legs(const Record& record);

/// Whether RTP's numbers tell `source` of a loss between what the encoder sent at those two times.
bool is_loss_numbered(const Record& record, NodeIndex source, TrueTime before, TrueTime after);

/// A cut_input for each spell that all of a source's legs lost, and for each in which it may
/// rightly show its slate.
std::vector<Fault> outages_of_legs(const Record& record);

}  // namespace lockstep::lab
