#pragma once

// A programme offers only the feeds that a player can change between at this moment. One that has
// stopped while the others go on would freeze its viewers, and so would one whose time stamps are
// not the others'.

#include <set>

#include "app/viewers/lineup.h"
#include "core/base/event.h"

namespace lockstep {

struct Rendition {
  enum class Standing : std::uint8_t { kOffered, kNoPlaylist, kStopped, kOnSlate, kOtherStamps };

  std::shared_ptr<const ServedFeed> feed;
  std::shared_ptr<const Catalog> catalog;
  Standing standing = Standing::kOffered;
  /// How far its time stamps are ahead of the offered feeds'.
  Duration stamps_ahead{};
};

/// One for each of `feeds`, in their order. A feed alone is a programme of one.
std::vector<Rendition> renditions_of(std::span<const std::shared_ptr<const ServedFeed>> feeds);

/// Empty if no rendition has a playlist to offer. `is_soonest` is as in FeedService.
std::string multivariant_playlist(std::span<const Rendition> renditions, const ViewerTarget& target,
                                  bool is_soonest);

/// Tells each feed whether its programmes have left it behind, and the operator what is amiss.
class ProgrammeWatch {
 public:
  /// `events` may be null.
  explicit ProgrammeWatch(EventSink* events) : events_(events) {}

  void review(const SharedLineup& shared, LocalTime now);

 private:
  /// By the programme, the feed and the kind.
  using Faults = std::map<std::tuple<std::string, std::string, std::string_view>, std::string>;

  static void find_faults(const std::string& programme, std::span<const Rendition> renditions,
                          Faults& faults);
  void report(const Faults& faults, LocalTime now);

  EventSink* events_;
  LocalTime next_review_{};
  /// When each fault that stands is to be reported, or kNever once it has been.
  std::map<Faults::key_type, LocalTime> report_at_;
};

}  // namespace lockstep
