// The life of an origin: work until something fails, reset, and work again.
#include <optional>
#include <utility>

#include "client.hpp"
#include "workload.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

class Origin {
 public:
  Origin(std::stop_token stop, Client& client, unsigned target, Kind kind)
      : stop_(std::move(stop)),
        client_(client),
        target_(target),
        kind_(kind),
        dice_(client.dice(target * 10 + static_cast<unsigned>(kind))),
        stream_(client, target, kind),
        workload_(make_workload()) {}

  void run() {
    while (const auto window = await_offer()) {
      const stile::Address address = client_.announced_address(target_);
      if (address != stream_.peer()) stream_.reconnect(address);
      workload_->resume(*window);
      is_wide(kind_) ? run_errands(*window) : work(*window);
      stream_.drain();
      while (stream_.failed() && !stop_.stop_requested()) {
        reset(*window);
        stream_.drain();
      }
      if (footprint_ && !stream_.failed()) watch_for_stragglers(*window);
    }
  }

 private:
  std::unique_ptr<Workload> make_workload() {
    if (has_versions(kind_)) return make_layers(stream_, dice_, kind_, client_.options);
    if (kind_ == Kind::tally) return make_tally(stream_, dice_, client_.options);
    if (kind_ == Kind::probes) return make_probes(stream_, dice_);
    if (kind_ == Kind::contention) return make_contention(stream_, dice_, client_);
    if (kind_ == Kind::churn) return make_churn(stream_, dice_, client_);
    return make_handoffs(stream_, dice_, kind_, client_.options);
  }

  std::unique_ptr<Window> await_offer() {
    const Options& options = client_.options;
    for (; !stop_.stop_requested(); stream_.pause(options.between_looks(5ms))) {
      if (is_wide(kind_) && client_.errand(target_, kind_).number == 0) continue;
      auto window = Window::open(client_.offer(target_, options.node, kind_), kind_);
      if (!window || !window->still_open()) continue;
      const bool for_any_life = kind_ == Kind::contention || kind_ == Kind::churn;
      if (for_any_life || window->claim(options.node, options.life)) return window;
      window->notice().renewal_wanted = true;
    }
    return nullptr;
  }

  void work(const Window& window) {
    while (!stream_.failed() && !stop_.stop_requested()) {
      const auto pause = workload_->burst(window);
      if (dice_.one_in(is_train(kind_) ? 8 : 150)) return interrupt(window);
      // Probes cost little, and contention keeps to a tick of its own.
      const bool heavy = kind_ != Kind::probes && kind_ != Kind::contention;
      const double light = kind_ == Kind::probes && client_.options.rdma ? 10 : 1;
      stream_.pause(std::chrono::duration_cast<std::chrono::nanoseconds>(
          pause * (heavy ? client_.options.slowdown : light)));
    }
  }

  void run_errands(const Window& window) {
    while (!stream_.failed() && !stop_.stop_requested()) {
      const Errand errand = client_.errand(target_, kind_);
      if (std::exchange(last_errand_, errand.number) != errand.number) {
        if (errand.number == 0 || errand.what == "trickle") stream_.drain();
        if (errand.what != "train") {
          client_.recorder.write(Record("obeyed").with("stream", stream_.id()));
        }
        if (errand.what == "reset") return interrupt(window);
        if (errand.what == "revoke") window.notice().renewal_wanted = true;
        if (stream_.failed()) return;
      }
      if (errand.number == 0) return;
      if (errand.what == "trickle") {
        stream_.knock(window);
        stream_.pause(20ms);
      } else {
        workload_->burst(window);
      }
    }
  }

  // Resets with work in flight, and reads the counter without waiting for the reset.
  void interrupt(const Window& window) {
    if (is_train(kind_)) stream_.pause(std::chrono::milliseconds(dice_.between(0, 600)));
    stream_.pause(std::chrono::microseconds(dice_.between(0, 1) * dice_.between(0, 2000)));
    reset(window);
    stream_.begin(stream_.step("glance", window));
    stream_.atomic({.at = window.at(0), .operand = 0, .fetch = true}, Tagged::yes);
    stream_.end([&window](const Outcome& outcome, Record& done) {
      if (!outcome.ok()) return;
      done.with("fetched", outcome.values[0] & kCounterMask).with("seen", window.counter());
    });
  }

  void reset(const Window& window) {
    stream_.reset(window, [this, &window](const Outcome& outcome, Record&) {
      if (outcome.ok()) footprint_ = workload_->footprint(window);
    });
  }

  // The long wait outlasts TCP's first retransmission on an abandoned connection.
  void watch_for_stragglers(const Window& window) {
    stream_.pause(dice_.one_in(4) ? 300ms : 10ms);
    const std::uint64_t later = workload_->footprint(window);
    if (window.still_open()) {
      client_.recorder.write(Record("after_reset")
                                 .with("window", window.id())
                                 .with("at_first", *footprint_)
                                 .with("later", later));
    }
    footprint_.reset();
  }

  std::stop_token stop_;
  Client& client_;
  unsigned target_;
  Kind kind_;
  Dice dice_;
  Stream stream_;
  std::unique_ptr<Workload> workload_;
  unsigned last_errand_ = 0;
  std::optional<std::uint64_t> footprint_;  ///< As it was when the last reset completed.
};

}  // namespace

void run_origin(const std::stop_token& stop, Client& client, unsigned target, Kind kind) {
  Origin(stop, client, target, kind).run();
}

}  // namespace history
