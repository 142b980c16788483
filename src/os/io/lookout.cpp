#include "os/io/lookout.h"

#include <algorithm>
#include <map>

#include "os/net/helper_threads.h"
#include "os/net/os_clock.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kLookUpNamesEvery = 10s;
/// How long a name is waited for, when there is an earlier answer to go by.
constexpr Duration kPatience = 300ms;

bool has_names(const StreamUrl& url) {
  return !HostPort{url.host}.numeric() || !HostPort{url.sender}.numeric();
}

bool can_move(const StreamUrl& url, const Place& place) {
  return has_names(url) || !url.interface.empty() || is_multicast(place.address);
}

/// A reload that changes an option makes a new input or output, which must not need name servers.
class LeftNames {
 public:
  using Asked = std::pair<std::string, std::string>;

  void add(const Asked& asked, const Names& names) {
    const std::scoped_lock lock(mutex_);
    forget_old();
    left_[asked] = {names, local_now()};
  }

  /// Empty if there are none.
  Names find(const Asked& asked, std::uint16_t port) {
    const std::scoped_lock lock(mutex_);
    forget_old();
    const auto found = left_.find(asked);
    Names names = found != left_.end() ? found->second.first : Names{};
    for (Address& host : names.hosts) host.port = port;
    return names;
  }

 private:
  void forget_old() {
    std::erase_if(left_, [](const auto& one) { return one.second.second + 1min < local_now(); });
  }

  std::mutex mutex_;
  std::map<Asked, std::pair<Names, LocalTime>> left_;
};

LeftNames left_names;

}  // namespace

void Lookout::ask_for_names(const StreamUrl& url) {
  if (answer_.valid()) return;
  std::packaged_task<Names()> task([url] { return look_up(url); });
  std::future<Names> answer = task.get_future();
  has_names(url) ? std::thread(std::move(task)).detach() : task();
  answer_ = std::move(answer);
}

void Lookout::await_names(const StreamUrl& url) {
  asked_ = {url.host, url.sender};
  const auto has_earlier = [&] {
    if (names_.hosts.empty()) names_ = left_names.find(asked_, url.port);
    return !names_.hosts.empty();
  };
  const LocalTime until = local_now() + kPatience;
  try {
    ask_for_names(url);
    while (answer_.wait_for(10ms) != std::future_status::ready) {
      if (has_given_up_ || (local_now() > until && has_earlier())) {
        throw std::runtime_error("no name server answers");
      }
    }
    names_ = answer_.get();
  } catch (const std::runtime_error&) {
    if (!has_earlier()) throw;
  }
}

void Lookout::end() {
  thread_ = {};
  if (!names_.hosts.empty()) left_names.add(asked_, names_);
}

Place Lookout::next_call(std::vector<Place> places) {
  const size_t call = calls_++;
  Place place = places[call % places.size()];
  const auto known =
      std::ranges::find_if(places, [this](const Place& one) { return one.address == answered_; });
  is_trying_another_ = known != places.end() && places.size() > 1 && call % 2 == 1;
  if (is_trying_another_) {
    places.erase(known);
    place = places[call / 2 % places.size()];
  } else if (known != places.end()) {
    place = *known;
  }
  called_ = place.address;
  return place;
}

std::vector<Place> Lookout::look_again(const StreamUrl& url) {
  const std::scoped_lock lock(mutex_);
  try {
    if (is_done(answer_)) names_ = answer_.get();
    ask_for_names(url);
  } catch (const std::runtime_error&) {
    // The last answer holds.
    return places_of(url, names_);
  }
  return places_of(url, names_);
}

void Lookout::note_answer() {
  answered_ = called_;
  calls_ = 0;
  is_trying_another_ = false;
}

Place Lookout::locate(const StreamUrl& url) {
  const std::scoped_lock lock(mutex_);
  // After a move the names are at hand, and frames are waiting.
  if (!moved_.exchange(false)) await_names(url);
  const std::vector<Place> places = places_of(url, names_);
  if (url.has_connection() && !url.listener && !is_multicast(places.front().address)) {
    return next_call(places);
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
  const std::scoped_lock lock(mutex_);
  if (at_names_too) ask_for_names(url);
  if (is_done(answer_)) names_ = answer_.get();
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
