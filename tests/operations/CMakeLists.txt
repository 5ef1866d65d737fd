stile_test(operations spdlog::spdlog)

set(rules ${PROJECT_SOURCE_DIR}/packaging/prometheus/alerts.yml)
add_test(NAME operations.AlertRules.AreWellFormed COMMAND promtool check rules --lint-fatal ${rules})
add_test(NAME operations.AlertRules.FireWhenTheyShouldAndOnlyThen
  COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)
