#pragma once

#include "app/viewers/bulletin.h"
#include "app/viewers/streams.h"

namespace lockstep {

/// Answers the viewers of one thread.
class ViewerService final : public HttpService {
 public:
  struct Tallies {
    Tally streams;
    Tally unauthorized;
  };

  explicit ViewerService(const Bulletin& bulletin);

  void handle_request(HttpConnection& connection, const HttpRequest& request) override;
  void handle_wake(LocalTime now) override;

  [[nodiscard]] const Tallies& tallies() const { return tallies_; }

 private:
  /// An HLS request: for a part or segment, or else for the playlist.
  struct Wanted {
    std::optional<MediaName> media;
    // What a blocking reload waits for.
    std::optional<std::uint64_t> segment;
    std::optional<std::uint64_t> part;
    bool gzip = false;
  };
  struct Held {
    std::shared_ptr<HttpConnection> connection;
    Wanted wanted;
    LocalTime deadline;
  };

  void handle_playlist_request(HttpConnection& connection, const HttpRequest& request);
  void answer_or_hold(HttpConnection& connection, const Wanted& wanted);
  /// Null if the request must wait.
  [[nodiscard]] const ReadyResponse* answer(const Wanted& wanted) const;
  void answer_held();

  const Bulletin& bulletin_;
  Bulletin::Copy known_;
  Streams streams_;
  std::vector<Held> held_;
  LocalTime now_;
  LocalTime next_expiry_check_{};
  Tallies tallies_;

  const ReadyResponse preflight_ = ReadyResponse::of(preflight());
  const ReadyResponse not_found_ = ReadyResponse::of(refusal(404, "This edge does not have that."));
  const ReadyResponse bad_reload_ = ReadyResponse::of(
      refusal(400, "_HLS_msn and _HLS_part must name a segment and part that are due soon."));
  const ReadyResponse no_feed_ = ReadyResponse::of(refusal(503, "This edge has no feed now."));
};

}  // namespace lockstep
