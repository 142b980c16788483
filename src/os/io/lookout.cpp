#include "os/io/lookout.h"

#include <algorithm>

#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kLookUpNamesEvery = 10s;

bool can_move(const StreamUrl& url, const Place& place) {
  return !HostPort{url.host}.numeric() || !HostPort{url.sender}.numeric() ||
         !url.interface.empty() || is_multicast(place.address);
}

}  // namespace

Place Lookout::locate(const StreamUrl& url) {
  // After a move the names are at hand, and frames are waiting.
  const std::optional<Names> fresh = moved_ ? std::nullopt : std::optional(look_up(url));
  const std::scoped_lock lock(mutex_);
  moved_ = false;
  if (fresh) names_ = *fresh;
  const std::vector<Place> places = places_of(url, names_);
  if (url.has_connection() && !url.listener && !is_multicast(places.front().address)) {
    return places[calls_++ % places.size()];
  }
  place_ = places.front();
  if (!thread_.joinable() && can_move(url, place_)) {
    thread_ = std::jthread([this, url](const std::stop_token& stop) { watch(stop, url); });
  }
  return place_;
}

void Lookout::watch(const std::stop_token& stop, const StreamUrl& url) {
  pthread_setname_np(pthread_self(), "lookout");
  std::mutex unshared;
  std::unique_lock lock(unshared);
  std::condition_variable_any rest;
  const auto stopping = [&stop] { return stop.stop_requested(); };
  for (int looks = 1; !rest.wait_for(lock, stop, kLookEvery, stopping); ++looks) {
    try {
      look(url, looks % (kLookUpNamesEvery / kLookEvery) == 0);
    } catch (const std::runtime_error&) {
      // With no name or no interface there is nowhere better to go.
      continue;
    }
  }
}

void Lookout::look(const StreamUrl& url, bool at_names_too) {
  const std::optional<Names> fresh = at_names_too ? std::optional(look_up(url)) : std::nullopt;
  const std::scoped_lock lock(mutex_);
  if (fresh) names_ = *fresh;
  const std::vector<Place> places = places_of(url, names_);
  const auto is_present = [this](Place place) {
    place.has_route = place_.has_route;
    return place == place_;
  };
  if (!places.front().has_route || std::ranges::any_of(places, is_present)) return;
  moved_ = true;
  on_move_();
}

}  // namespace lockstep::io
