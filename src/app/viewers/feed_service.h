#pragma once

// Answers one thread's viewers of one feed.
//
// A request is held only for what this edge is about to have. One that another edge might answer
// better is refused at once, so that a proxy tries that edge before the player's buffer runs dry.

#include "app/viewers/served_feed.h"
#include "app/viewers/streams.h"
#include "app/viewers/target.h"

namespace lockstep {

class FeedService {
 public:
  explicit FeedService(std::shared_ptr<const ServedFeed> served);

  /// The target's token is admitted `until` then.
  void handle_request(HttpConnection& connection, const HttpRequest& request,
                      const ViewerTarget& target, Sharing sharing, UtcTime until);
  void handle_wake(LocalTime now);
  /// Closes the connections that `access` does not admit.
  void keep_admitted(const ViewerAccess& access);

  [[nodiscard]] const std::shared_ptr<const ServedFeed>& served() const { return served_; }
  [[nodiscard]] bool idle() const { return streams_.empty() && held_.empty(); }

 private:
  /// An HLS request: for a part or segment, or else for the playlist.
  struct Wanted {
    Sharing sharing{};
    std::optional<MediaName> media;
    /// As in ViewerTarget.
    std::string sound;
    // What a blocking reload waits for.
    std::optional<std::uint64_t> segment;
    std::optional<std::uint64_t> part;
    bool gzip = false;
    bool lacks_parts = false;
    /// A proxy asks so while it has other edges to try.
    bool refuses_gaps = false;
    /// The player came by a programme, and changes to another feed if it is refused.
    bool is_rendition = false;
    /// The player goes by the date and not by its place in the playlist, as the watch page does. So
    /// it can start from this edge's very first part.
    bool is_soonest = false;
    bool is_malformed = false;

    /// Whether a proxy should ask another edge before it takes this ended playlist.
    [[nodiscard]] bool may_do_better_than(const Catalog& ended) const;
    [[nodiscard]] const ReadyResponse& playlist_in(const Catalog& catalog) const;
  };
  struct Held {
    std::shared_ptr<HttpConnection> connection;
    std::string token;
    Wanted wanted;
    LocalTime deadline;
  };

  /// Null if the request must wait.
  [[nodiscard]] const ReadyResponse* answer(const Wanted& wanted);
  /// Null unless the request is a player's that is still at an earlier match.
  [[nodiscard]] const ReadyResponse* answer_from_earlier(const Wanted& wanted);
  [[nodiscard]] const ReadyResponse* answer_for_playlist(const Wanted& wanted) const;
  [[nodiscard]] const ReadyResponse* answer_while_live(const Wanted& wanted) const;
  [[nodiscard]] bool has_fallen_behind(std::uint64_t segment,
                                       std::optional<std::uint64_t> part) const;
  /// Whether the playlist has long stood still for a reason of this edge's own.
  [[nodiscard]] bool may_be_outrun() const;
  /// Whether the playlist has not changed for so many target durations.
  [[nodiscard]] bool stands_still(int targets) const;
  void answer_held();

  std::shared_ptr<const ServedFeed> served_;
  ServedFeed::Copy known_;
  /// Holds the last such answer until the next waking.
  std::shared_ptr<const Catalog> earlier_;
  Streams streams_;
  std::vector<Held> held_;
  LocalTime now_;
  LocalTime next_expiry_check_{};
};

}  // namespace lockstep
