#pragma once

// Where one copy of the encoder's stream stands to what a splicer has passed on. A place is proven
// by a common trail, and is then carried forward, never back. Nothing here guesses: a copy whose
// place is not proven stays where it was.

#include "core/source/packet_log.h"

namespace lockstep {

struct CopyPlace {
  /// The copy's first packet that is not known to have been passed on.
  PacketLog::Serial next = 0;
  /// How many packets have been passed on since the one before that.
  size_t lacked = 0;
};

/// Whether that picture lies among those that were passed on, or in a hole between them.
bool is_among(const PacketLog& passed, const PacketLog::Entry& anchor);

/// The first anchor from `from` on, or null.
const PacketLog::Entry* next_picture(const PacketLog& log, PacketLog::Serial from);

/// The furthest place that can be proven, given the one that was `known`.
std::optional<CopyPlace> find_place(const PacketLog& copy, const PacketLog& passed,
                                    std::optional<CopyPlace> known);

/// The first packet from `place` on that is proven to come after all that was passed on, if the
/// copy has one yet.
std::optional<PacketLog::Serial> first_ahead(const PacketLog& copy, const PacketLog& passed,
                                             CopyPlace place);

/// The first anchor from `from` on that is later than those that were passed on, or of another
/// stream.
std::optional<PacketLog::Serial> first_new_picture(const PacketLog& copy, const PacketLog& passed,
                                                   PacketLog::Serial from);

/// Like first_new_picture(), but the anchor must also have come later than the last picture that
/// was passed on, since the copy may have that picture in other bytes and with other stamps.
std::optional<PacketLog::Serial> first_picture_since(const PacketLog& copy, const PacketLog& passed,
                                                     PacketLog::Serial from);

/// Whether `copy`, from `next` on, has what `other` goes on with at `other_next`, or an earlier
/// picture.
bool comes_first(const PacketLog& copy, PacketLog::Serial next, const PacketLog& other,
                 PacketLog::Serial other_next);

// Two copies that have come to the same place go on at `next` and `other_next`. These look only at
// the pictures' own packets, which two muxers may have alike whatever else they put between.

/// Whether both have the same packet of a picture next.
bool picture_goes_on_alike(const PacketLog& copy, PacketLog::Serial next, const PacketLog& other,
                           PacketLog::Serial other_next);

/// Whether `copy` has others before the one that `other` has next.
bool has_more_of_picture(const PacketLog& copy, PacketLog::Serial next, const PacketLog& other,
                         PacketLog::Serial other_next);

}  // namespace lockstep
