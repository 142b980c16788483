#include "app/viewers/target.h"

namespace lockstep {
namespace {

/// Removes the last slash and what follows it, which it returns.
std::string_view take_last_name(std::string_view& path) {
  const size_t slash = path.rfind('/');
  const std::string_view name = path.substr(slash + 1);
  path = path.substr(0, slash == std::string_view::npos ? 0 : slash);
  return name;
}

}  // namespace

ViewerTarget ViewerTarget::of(const HttpRequest& request) {
  std::string_view path = request.path;
  ViewerTarget target{.file = take_last_name(path)};
  if (const std::string_view folder = path.substr(path.rfind('/') + 1);
      folder.starts_with(kSoundFolder) && folder != kSoundFolder)
    target.sound = take_last_name(path).substr(kSoundFolder.size());
  target.is_monitor = path.ends_with("/~monitor");
  if (target.is_monitor) take_last_name(path);
  std::string_view before_feed = path;
  const std::string_view feed = take_last_name(before_feed);
  const std::string_view kind = take_last_name(before_feed);
  if ((kind == "feeds" || kind == "programmes") && !feed.empty()) {
    (kind == "feeds" ? target.feed : target.programme) = feed;
    path = before_feed;
  }
  target.token_is_in_header = path.empty();
  target.token = path.empty() ? request.bearer_token() : path.substr(1);
  return target;
}

}  // namespace lockstep
