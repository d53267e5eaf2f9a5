# Carriers

(Figures follow.)
