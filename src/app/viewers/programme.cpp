#include "app/viewers/programme.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

using Standing = Rendition::Standing;

/// A feed that plays lists a part every 200 ms, or every picture if those are further apart.
constexpr Duration kStoppedAfter = 1500ms;
/// One encoder's renditions reach the source at slightly different times, which looks the same.
constexpr Duration kMostStampsApart = 1s;
constexpr Duration kReviewEvery = 100ms;
/// The encoders of a programme do not start, stop or restart at quite the same moment.
constexpr Duration kReportAfter = 3s;

Duration stamps_ahead(const Rendition& one, const Rendition& other) {
  const std::optional<ts::Ticks>& own = one.catalog->description.stamps_lead;
  const std::optional<ts::Ticks>& theirs = other.catalog->description.stamps_lead;
  return own && theirs ? ts::to_duration(ts::ticks_between(*theirs, *own)) : 0s;
}

std::string_view video_range(std::uint8_t transfer) {
  if (transfer == 16) return "PQ";
  return transfer == 18 ? "HLG" : "SDR";
}

std::string attributes_of(const FeedDescription& feed) {
  std::string text =
      fmt::format("BANDWIDTH={:.0f},AVERAGE-BANDWIDTH={:.0f}", std::max(feed.rates.peak_bps, 1.0),
                  std::max(feed.rates.average_bps, 1.0));
  std::vector<std::string_view> codecs;
  for (const FeedDescription::Track* track : {&feed.video, &feed.sound}) {
    if (!track->codec.empty()) codecs.push_back(track->codec);
  }
  // A list without the video's codec would say that there is only sound.
  if (!codecs.empty() && feed.video.name.empty() == feed.video.codec.empty()) {
    text += fmt::format(",CODECS=\"{}\"", fmt::join(codecs, ","));
  }
  if (feed.format)
    text += fmt::format(",RESOLUTION={}x{}", feed.format->width, feed.format->height);
  if (feed.frame_rate > 0) text += fmt::format(",FRAME-RATE={:.3f}", feed.frame_rate);
  if (feed.format) text += fmt::format(",VIDEO-RANGE={}", video_range(feed.format->transfer));
  return text;
}

/// Appends a tag for each language and each channel of captions, and returns the attributes that
/// tie them to their feed. `folder` leads to that feed's files.
std::string declare_tracks(std::string& text, const Rendition& one, std::string_view folder,
                           std::string_view playlist) {
  const FeedDescription& feed = one.catalog->description;
  const std::string& group = one.feed->name;
  for (const SoundTrack& track : feed.sound_tracks) {
    const bool is_usual = &track == feed.sound_tracks.data();
    text += fmt::format(R"(#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="{}",NAME="{}",LANGUAGE="{}",{})"
                        "\n",
                        group, track.name, track.language,
                        is_usual ? "DEFAULT=YES,AUTOSELECT=YES"
                                 : fmt::format(R"(AUTOSELECT={},URI="{}{}{}/{}")",
                                               track.name == track.language ? "YES" : "NO", folder,
                                               kSoundFolder, track.name, playlist));
  }
  for (const std::string_view channel : feed.captions) {
    text += fmt::format(
        R"(#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="{0}",NAME="{1}",INSTREAM-ID="{1}")"
        "\n",
        group, channel);
  }
  return (feed.sound_tracks.empty() ? "" : fmt::format(R"(,AUDIO="{}")", group)) +
         (feed.captions.empty() ? "" : fmt::format(R"(,CLOSED-CAPTIONS="{}")", group));
}

}  // namespace

std::vector<Rendition> renditions_of(std::span<const std::shared_ptr<const ServedFeed>> feeds) {
  std::vector<Rendition> all;
  LocalTime newest = LocalTime::min();
  for (const auto& feed : feeds) {
    const Rendition& one = all.emplace_back(Rendition{feed, feed->copy().catalog});
    if (one.catalog->playlist.ready()) newest = std::max(newest, one.catalog->made_at);
  }
  for (Rendition& one : all) {
    if (!one.catalog->playlist.ready()) {
      one.standing = Standing::kNoPlaylist;
    } else if (one.catalog->made_at + kStoppedAfter < newest) {
      one.standing = Standing::kStopped;
    }
  }
  // A slate has stamps of its own, and must not put a feed that has the match out of the programme.
  const bool has_match = std::ranges::any_of(all, [](const Rendition& one) {
    return one.standing == Standing::kOffered && !one.catalog->description.on_slate_for;
  });
  for (Rendition& one : all) {
    if (has_match && one.standing == Standing::kOffered && one.catalog->description.on_slate_for)
      one.standing = Standing::kOnSlate;
  }
  // The stamps that most feeds share stand, or else those of the feed that is listed first.
  const auto model = std::ranges::max_element(all, {}, [&all](const Rendition& one) {
    return std::ranges::count_if(all, [&one](const Rendition& other) {
      return one.standing == Standing::kOffered && other.standing == Standing::kOffered &&
             abs(stamps_ahead(one, other)) <= kMostStampsApart;
    });
  });
  for (Rendition& one : all) {
    if (one.standing != Standing::kOffered) continue;
    one.stamps_ahead = stamps_ahead(one, *model);
    if (abs(one.stamps_ahead) > kMostStampsApart) one.standing = Standing::kOtherStamps;
  }
  return all;
}

std::string multivariant_playlist(std::span<const Rendition> renditions, const ViewerTarget& target,
                                  bool is_soonest) {
  std::string text;
  for (const Rendition& one : renditions) {
    if (one.standing != Standing::kOffered) continue;
    if (!is_soonest && one.catalog->reach == PlaylistReach::kNotYet) continue;
    const bool is_main = target.file == kMainPlaylist;
    std::string folder;
    std::string playlist(is_main ? kPlaylistOfSegments : "live.m3u8");
    if (!is_main || !target.programme.empty()) {
      folder = fmt::format("{}../../feeds/{}/{}", target.is_monitor ? "../" : "", one.feed->name,
                           target.is_monitor ? "~monitor/" : "");
      playlist += is_soonest ? "?rendition=1&soonest=1" : "?rendition=1";
    }
    const std::string groups = is_main ? declare_tracks(text, one, folder, playlist) : "";
    text += fmt::format("#EXT-X-STREAM-INF:{}{}\n{}{}\n", attributes_of(one.catalog->description),
                        groups, folder, playlist);
  }
  return text.empty() ? text : "#EXTM3U\n" + text;
}

void ProgrammeWatch::review(const SharedLineup& shared, LocalTime now) {
  if (now < next_review_) return;
  next_review_ = now + kReviewEvery;
  const std::shared_ptr<const Lineup> lineup = shared.get();
  Faults faults;
  std::set<const ServedFeed*> stopped;
  for (const auto& [programme, names] : lineup->access.programmes) {
    const std::vector<Rendition> renditions =
        renditions_of(lineup->select({.programme = programme}).feeds);
    find_faults(programme, renditions, faults);
    for (const Rendition& one : renditions) {
      // One command does not cut all feeds to their slates at quite the same moment.
      const bool is_alone_on_slate = one.standing == Standing::kOnSlate &&
                                     one.catalog->description.on_slate_for > kStoppedAfter;
      if (one.standing == Standing::kStopped || is_alone_on_slate) stopped.insert(one.feed.get());
    }
  }
  for (const auto& [name, feed] : lineup->feeds)
    feed->is_left_behind = stopped.contains(feed.get());
  report(faults, now);
}

void ProgrammeWatch::find_faults(const std::string& programme,
                                 std::span<const Rendition> renditions, Faults& faults) {
  const auto first = std::ranges::find(renditions, Standing::kOffered, &Rendition::standing);
  for (const Rendition& one : renditions) {
    const std::string& feed = one.feed->name;
    const Playlist& playlist = one.catalog->playlist;
    if (one.standing == Standing::kStopped && !playlist.has_ended) {
      faults[{programme, feed, "stopped"}] =
          fmt::format("the programme {} leaves out {}, which has stopped while the others go on",
                      programme, feed);
    } else if (one.standing == Standing::kOnSlate) {
      faults[{programme, feed, "stopped"}] = fmt::format(
          "the programme {} leaves out {}, which shows its slate while the others go on", programme,
          feed);
    } else if (one.standing == Standing::kOtherStamps) {
      faults[{programme, feed, "stamps"}] = fmt::format(
          "the programme {} leaves out {}, whose time stamps are {:.1f} s from those of {}. "
          "Players "
          "can change only between feeds with the same stamps, as from one encoder",
          programme, feed, to_seconds(abs(one.stamps_ahead)), first->feed->name);
    } else if (one.standing == Standing::kOffered &&
               playlist.target != first->catalog->playlist.target) {
      faults[{programme, feed, "target"}] = fmt::format(
          "in the programme {}, {} has a target duration of {} s and {} of {} s, which strict "
          "players refuse. Give them groups of pictures of one length",
          programme, feed, playlist.target.count(), first->feed->name,
          first->catalog->playlist.target.count());
    }
  }
}

void ProgrammeWatch::report(const Faults& faults, LocalTime now) {
  std::erase_if(report_at_, [&](const auto& entry) { return !faults.contains(entry.first); });
  for (const auto& [key, message] : faults) {
    LocalTime& due = report_at_.try_emplace(key, now + kReportAfter).first->second;
    if (now < due || events_ == nullptr) continue;
    due = kNever;
    const auto& [programme, feed, cause] = key;
    events_->report({Severity::kWarning,
                     "programme_trouble",
                     message,
                     {{"programme", programme}, {"feed", feed}, {"cause", std::string(cause)}}});
  }
}

}  // namespace lockstep
