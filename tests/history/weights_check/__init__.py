"""A recorded history of offers and fetches."""
