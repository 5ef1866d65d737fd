// Puts that wait at a fence are read early, by a real mover whose lender is in the same process.
#include "node/movers/read_ahead.hpp"

#include <bit>
#include <deque>

#include "movers/same_host.hpp"
#include "same_host/with_movers.hpp"

namespace stile::test {
namespace {

using protocol::Sequence;

class ReadingAhead : public testing::Test, movers::Owner {
 protected:
  ReadingAhead() {
    must(reader_.handle_message(lender_.take_message()));
    must(lender_.handle_message(reader_.take_message()));
    must(reader_.handle_message(lender_.take_message()));
  }

  /// Consecutive puts of so many pieces of the source, from its start.
  std::vector<protocol::wire::Arrival> puts(std::uint64_t first, std::size_t count) {
    std::vector<protocol::wire::Arrival> run;
    for (std::size_t at = 0; at < count; ++at) {
      const Reference& source = references_.emplace_back(
          Reference{std::bit_cast<std::uint64_t>(&source_[at * kPieceBytes])});
      run.push_back({.sequence = Sequence{first + at},
                     .descriptor = {.length = kPieceBytes},
                     .data = reinterpret_cast<const std::byte*>(&source),
                     .by_reference = true});
    }
    return run;
  }
  std::size_t read(node::ReadAhead::Run run) { return ahead_.read(*reader_.early_reader(), run); }
  /// Lands them at the start of the destination. False if they had not been read ahead.
  bool land(node::ReadAhead::Run run) {
    protocol::Pull pull{.operations = {run.front().sequence, run.front().sequence}};
    for (const protocol::wire::Arrival& put : run)
      pull.add(put.source_bytes(), Place{&destination_[pull.size_bytes], kPieceBytes});
    const ConstBytes early = ahead_.take(pull);
    if (early.empty()) return false;
    reader_.early_reader()->start_with(early, {}, pull.reads, Duration::max());
    movers::EndedPull ended;
    return reader_.poll({&ended, 1}) == 1 && ended.ok;
  }

  std::vector<std::byte> source_ = pattern(2 * kBlockBytes, 1);
  std::vector<std::byte> destination_ = std::vector<std::byte>(source_.size());
  std::deque<Reference> references_;
  std::vector<std::byte> scratch_ = std::vector<std::byte>(movers::kScratchBytes);
  const movers::Binding binding_ = std::bit_cast<movers::Binding>(std::array<std::uint64_t, 4>{
      static_cast<std::uint64_t>(::getpid()),
      static_cast<std::uint64_t>(Clock::now().time_since_epoch().count())});
  movers::SameHostMover lender_{movers::Role::dialler, binding_, *this, true};
  movers::SameHostMover reader_{movers::Role::listener, binding_, *this, true};
  node::ReadAhead ahead_;

 private:
  std::span<std::byte, movers::kScratchBytes> scratch() override {
    return std::span(scratch_).first<movers::kScratchBytes>();
  }
};

TEST_F(ReadingAhead, WritesNothingBeforeTheirTurnAndThenReadsNothing) {
  const auto run = puts(10, 12);
  const std::vector<std::byte> sent = source_;
  ASSERT_EQ(read(run), 12 * kPieceBytes);
  EXPECT_TRUE(untouched(destination_));
  fill_pattern(source_, 2);
  ASSERT_TRUE(land(std::span(run).first(5)));
  EXPECT_TRUE(
      same(Bytes(destination_).first(5 * kPieceBytes), ConstBytes(sent).first(5 * kPieceBytes)));
  ASSERT_TRUE(land(std::span(run).subspan(5)));
  EXPECT_TRUE(same(Bytes(destination_).first(7 * kPieceBytes),
                   ConstBytes(sent).subspan(5 * kPieceBytes, 7 * kPieceBytes)));
  EXPECT_EQ(ahead_.size_bytes(), 0U);
}

TEST_F(ReadingAhead, ServesNoLaterPutFromTheSameSource) {
  ASSERT_GT(read(puts(10, 2)), 0U);
  EXPECT_FALSE(land(puts(12, 2)));
  ASSERT_GT(read(puts(20, 2)), 0U);
  ahead_.keep_only_for(puts(21, 1));
  EXPECT_EQ(ahead_.size_bytes(), 0U);
  EXPECT_TRUE(untouched(destination_));
}

TEST_F(ReadingAhead, TakesWholePutsUpToAShelfAndServesNoLongerPull) {
  const auto run = puts(10, 64);
  EXPECT_EQ(read(run), lanes::Shelf::kBytes / kPieceBytes * kPieceBytes);
  EXPECT_FALSE(land(run));
}

TEST_F(ReadingAhead, KeepsNothingOfALenderThatHasClosedAndDoesNotTryAgain) {
  const auto run = puts(10, 2);
  ASSERT_TRUE(ahead_.would_read(run));
  lender_.close();
  EXPECT_EQ(read(run), 0U);
  EXPECT_FALSE(ahead_.would_read(run));
}

TEST_F(ReadingAhead, LandsNothingOnceItsOwnMoverHasClosed) {
  const auto run = puts(10, 2);
  ASSERT_GT(read(run), 0U);
  reader_.close();
  EXPECT_FALSE(land(run));
  EXPECT_TRUE(untouched(destination_));
}

}  // namespace
}  // namespace stile::test
