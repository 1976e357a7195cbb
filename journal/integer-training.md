# New tasks with 8-bit products
