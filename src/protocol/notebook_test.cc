#include "protocol/notebook.h"

#include <gtest/gtest.h>

#include <random>

namespace tenure {
namespace {

using Kind = Notebook::Kind;
using Notes = std::map<std::string, std::string>;

struct Shelf : Notebook::Keeper {
  void keep(std::string_view next, size_t same) override {
    log.resize(same);
    log += next.substr(same);
  }

  Notes notes() const {
    Shelf other;
    const Notebook successor(other, log);
    Notes found;
    for (auto [key, note] : successor.inherited(Kind::kEntries)) note.get(found[key]);
    return found;
  }

  std::string log;
};

TEST(Notebook, ASuccessorFindsExactlyWhatWasCommitted) {
  std::mt19937 random(1);
  Shelf shelf;
  auto notebook = std::make_unique<Notebook>(shelf);
  Notes committed;
  Notes staged;
  for (int step = 0; step < 20000; ++step) {
    const std::string key = std::to_string(random() % 50);
    const uint32_t choice = random() % 1000;
    if (choice < 500) {
      notebook->put(Kind::kEntries, key, staged[key] = std::string(random() % 300, '\0'));
      notebook->put(Kind::kHolding, key, step);
    } else if (choice < 700) {
      notebook->erase(Kind::kEntries, key);
      staged.erase(key);
    } else if (choice < 998) {
      notebook->commit();
      committed = staged;
    } else {
      notebook = std::make_unique<Notebook>(shelf, shelf.log);
      staged = committed;
    }
    if (step % 16 == 0) ASSERT_EQ(shelf.notes(), committed) << step;
    ASSERT_LT(shelf.log.size(), 100'000);
  }
}

TEST(Notebook, ItsLogStaysNearTwiceTheSizeOfItsNotes) {
  constexpr size_t kNotes = 200;
  const std::string fields(500, 'f');
  Shelf shelf;
  Notebook notebook(shelf);
  for (size_t change = 0; change < 20 * kNotes; ++change) {
    notebook.put(Kind::kEntries, std::to_string(change % kNotes), fields);
    notebook.commit();
    ASSERT_LT(shelf.log.size(), 2 * kNotes * (fields.size() + 20)) << change;
  }
}

TEST(Notebook, ALaterVersionMayAddFields) {
  Shelf shelf;
  Notebook notebook(shelf);
  notebook.put(Kind::kMember, "", uint32_t{7}, std::string("name"));
  notebook.commit();

  const Notebook successor(shelf, shelf.log);
  uint32_t number = 0;
  std::string name;
  uint64_t added = 99;
  std::string also = "default";
  successor.inherited(Kind::kMember).at("").get(number, name, added, also);
  EXPECT_EQ(std::tie(number, name, added, also), std::tuple(7, "name", 99, "default"));
}

}  // namespace
}  // namespace tenure
