# The storm in 0.4
