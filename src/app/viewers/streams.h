#pragma once

#include "app/viewers/catalog.h"
#include "app/viewers/settings.h"
#include "os/http/connection.h"

namespace lockstep {

/// The continuous streams of one thread. Each starts at the next keyframe, so that it is no
/// further behind than any other.
class Streams {
 public:
  void add(HttpConnection& connection, std::string_view token, UtcTime until,
           const Headcount& count);

  /// Sends `frames` to every stream and clears them, or leaves them to go with later ones.
  void send(LocalTime now, std::vector<StreamFrame>& frames);

  /// Closes the streams that `access` does not admit.
  void keep_admitted(const ViewerAccess& access, std::string_view feed);
  void close_expired(UtcTime date);

  [[nodiscard]] bool empty() const { return streams_.empty(); }

 private:
  struct Stream {
    std::shared_ptr<HttpConnection> connection;
    std::string token;
    UtcTime until;
    Headcount::Place place;
    bool started = false;
  };

  std::vector<Stream> streams_;
  LocalTime rest_until_{};
};

}  // namespace lockstep
