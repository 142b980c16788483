#include "os/io/srt_screen.h"

#include <srt/access_control.h>

#include <map>
#include <mutex>

#include "os/io/srt_socket.h"
#include "os/net/socket_address.h"

namespace lockstep::io {
namespace {

struct Entry {
  std::string stream_id;
  std::optional<SrtScreen::Refusal> refusal;
};

/// Never held during a call into libsrt, which holds locks of its own when it calls us.
std::mutex entries_mutex;
std::map<const void*, Entry> entries;

bool lets_pass(const void* key, std::string_view stream_id) {
  const std::lock_guard lock(entries_mutex);
  const auto entry = entries.find(key);
  return entry != entries.end() &&
         (entry->second.stream_id.empty() || entry->second.stream_id == stream_id);
}

void note_refusal(const void* key, const SrtScreen::Refusal& refusal) {
  const std::lock_guard lock(entries_mutex);
  if (const auto entry = entries.find(key); entry != entries.end()) entry->second.refusal = refusal;
}

int judge(void* key, SRTSOCKET caller, int /*version*/, const sockaddr* from,
          const char* stream_id) {
  const Address address = address_of(*from);
  if (lets_pass(key, stream_id)) {
    on_srt_refusal([key, address](int reason) { note_refusal(key, {address, reason}); });
    return 0;
  }
  on_srt_refusal({});
  note_refusal(key, {address, SRT_REJX_FORBIDDEN});
  srt_setrejectreason(caller, SRT_REJX_FORBIDDEN);
  return -1;
}

}  // namespace

SrtScreen::SrtScreen(const std::string& stream_id) {
  const std::lock_guard lock(entries_mutex);
  entries[this].stream_id = stream_id;
}

SrtScreen::~SrtScreen() {
  const std::lock_guard lock(entries_mutex);
  entries.erase(this);
}

void SrtScreen::guard(SRTSOCKET socket, std::string_view failure) {
  srt_checked(srt_listen_callback(socket, judge, this), failure);
}

std::optional<SrtScreen::Refusal> SrtScreen::take_refusal() {
  const std::lock_guard lock(entries_mutex);
  return std::exchange(entries.at(this).refusal, std::nullopt);
}

}  // namespace lockstep::io
