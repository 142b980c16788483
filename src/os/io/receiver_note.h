#pragma once

// What an edge stores of each receiver, so that the next run gives it no frame twice and no RTP
// number that steps back. A run may be killed at any moment, so a note says only what stays true
// for a while after it is written: how early frames leave, and roughly where the count is.

#include <optional>
#include <vector>

#include "core/egress/receiver.h"
#include "os/io/output_name.h"
#include "os/io/stream_url.h"

namespace lockstep {

struct ReceiverNote {
  /// A note is written again when the count has moved so far.
  static constexpr std::uint16_t kMostUnnoted = 8192;
  /// The next run goes on from so far above it. That leaves time for a slow disk, and is still well
  /// under the half of the circle that receivers take for a step forward.
  static constexpr std::uint16_t kLeap = 20'480;

  std::string feed;
  /// Of the output that last gave it a frame. Only what tells receivers apart, and how frames were
  /// timed and cut, is stored; no secret is.
  StreamUrl url;
  /// Of the last RTP datagram.
  std::optional<std::uint16_t> sequence;
  /// Of the last frame that went out as RTP.
  std::optional<FeedCount> count;

  /// Whether a run that finds this note does right by a receiver that has since had `newer`.
  [[nodiscard]] bool stands_for(const ReceiverNote& newer) const;
};

/// `leads` is what the channel keeps of its RTP numbers.
Bytes to_stored(const std::vector<ReceiverNote>& notes, const std::vector<OutputName>& names = {},
                const Bytes& leads = {});
// These leave out what they cannot read.

std::vector<ReceiverNote> receiver_notes_in(ByteView stored);
std::vector<OutputName> output_names_in(ByteView stored);
Bytes channel_leads_in(ByteView stored);

}  // namespace lockstep
