#include "os/io/outputs.h"

#include <algorithm>

#include "os/io/output.h"

namespace lockstep {

class Outputs::State {
 public:
  explicit State(EventSink& events) : events_(events) {}

  void set(const std::vector<StreamUrl>& urls) {
    std::erase_if(closing_, [](const auto& output) { return output->closed(); });
    List old = std::exchange(outputs_, {});
    for (const StreamUrl& url : urls) {
      if (find(outputs_, url) != outputs_.end()) continue;
      if (const auto kept = find(old, url); kept != old.end()) {
        outputs_.push_back(std::move(*kept));
        old.erase(kept);
      } else {
        outputs_.push_back(std::make_unique<io::Output>(url, events_));
      }
    }
    // Their threads may be blocked, so they are not waited for here.
    for (auto& output : old) {
      output->close();
      closing_.push_back(std::move(output));
    }
  }

  void write(const Release& release) {
    for (const auto& output : outputs_) output->write(release);
  }

  [[nodiscard]] std::vector<OutputStatus> status() const {
    std::vector<OutputStatus> all;
    all.reserve(outputs_.size());
    for (const auto& output : outputs_) all.push_back(output->status());
    return all;
  }

  std::vector<OutputDeliveries> take_deliveries() {
    std::vector<OutputDeliveries> all;
    for (const auto& output : outputs_) all.push_back(output->take_deliveries());
    return all;
  }

 private:
  using List = std::vector<std::unique_ptr<io::Output>>;

  static List::iterator find(List& list, const StreamUrl& url) {
    return std::ranges::find_if(list, [&url](const auto& output) { return output->url() == url; });
  }

  EventSink& events_;
  List outputs_;
  List closing_;
};

Outputs::Outputs(EventSink& events) : state_(std::make_unique<State>(events)) {}
Outputs::~Outputs() { state_->set({}); }

void Outputs::set(const std::vector<StreamUrl>& urls) { state_->set(urls); }
void Outputs::write(const Release& release) { state_->write(release); }
std::vector<OutputStatus> Outputs::status() const { return state_->status(); }

std::vector<OutputDeliveries> Outputs::take_deliveries() { return state_->take_deliveries(); }

}  // namespace lockstep
